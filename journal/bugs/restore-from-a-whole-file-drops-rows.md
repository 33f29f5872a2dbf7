# A restore from the very file that was first loaded drops frequent patients

**Fixed for days that had one load each.** For other histories no fix was found that keeps the limit on a patient.

**Found by** a tester of the defaults.

**How it showed.** With no vault, every copy of the rows was lost. Forty patients had four days under a burst of three. Three of each were stored at first, and none after `--restore all` from the same file. The report counts those rows as dropped, and the bound on losses covers them.

**Cause.** The record of who was kept is lost with the rows. A patient whose lost days don't all fit [keeps none of them](restore-after-late-rows-passes-day-limit.md).

**Why no day is safe in general.** The file has a patient on the days 1 to 4. It may have late rows that the first load lacked. So the first load may have had any three of those days, and kept them all. Whichever day a restore keeps, one of these four histories has then shown the patient on four days, though every price assumes three. Nothing that survives is about one patient, so the histories can't be told apart.

**What that argument missed.** The catalog survives. It has the order of the loads, and how many rows each stored and dropped on each day.

**Fix.** A restore with `all` doubts no day, and lets the limits choose afresh, if these hold (`upload/restore.go`):

1. Each of its days had exactly one load, of this table, and they came oldest first.
2. No load began before the dataset's first day, which would move each patient's delay. None erased, retired, reclaimed, restored or migrated anything. The catalog must still remember them all, as it does up to 1,280.
3. On each day its trial stores and drops as many rows as that load did.

The steward says that the file has every row that was given, and the limit has always rested on that word. By 3 it then has no other row. The days that were kept, with all that are kept elsewhere, fit the limit, and by 2 it is the same limit. Go through a patient's days in order.
A day that was kept passes again, since what counts so far is a part of that set. A day that was dropped fails again, since by 1 all that counted against it then does now. So the record is rebuilt exactly.

Which of a patient's rows win a crowded day is drawn afresh. The load folds its days, as any replacement does.

**Cost.** One patient's late row decides whether 3 holds, and so whether all frequent patients get their days back. That is one more [outcome of a load](../stops-that-leak.md) that one patient can decide, and it was first rejected for that reason. But it leaks one bit as a stop does, and lost rows can't be had back. A restore that fails 3 is tried twice.

**What stays open.** With several loads of a day, the file doesn't say which row came in which, so the four histories remain. A vault has the record.

**Test.** `TestARestoreFromTheSameRowsKeepsTheSameDays`.
