# A restore from the very file that was first loaded drops frequent patients

**Fixed where the limits keep the same days from the whole file.** For other histories no fix was found that keeps the limit on a patient.

**Found by** a tester of the defaults.

**How it showed.** With no vault, every copy of the rows was lost. Forty patients had four days under a burst of three. Three of each were stored at first, and none after `--restore all` from the same file. The report counts those rows as dropped, and the bound on losses covers them.

**Cause.** The record of who was kept is lost with the rows. A patient whose lost days don't all fit [keeps none of them](restore-after-late-rows-passes-day-limit.md).

**Why no day is safe in general.** The file has a patient on the days 1 to 4. It may have late rows that the first load lacked. So the first load may have had any three of those days, and kept them all. Whichever day a restore keeps, one of these four histories has then shown the patient on four days, though every price assumes three. Nothing that survives is about one patient, so the histories can't be told apart.

**What that argument missed.** The catalog survives. It has the order of the loads, and how many rows each stored and dropped on each day.

**Fix.** A restore with `all` doubts no day, and lets the limits choose afresh, if these hold (`upload/restore.go`):

1. Only this table was loaded on its days.
2. No load erased, retired, reclaimed, restored or migrated anything, or repeated the rows of another feed. The catalog must still remember them all, as it does up to 1,280. Its count of each day's rows is then at most what was stored.
3. On each day its trial stores as many rows as the catalog counts.

The steward says that the file has every row that was given, and the limit has always rested on that word. Let *K* be the patient-days that were kept. They fit the limit, in whatever order they came. A load before the dataset's first day moves each patient's delay earlier, which only loosens the limit on the days that were there.

Go through the days in any order, and suppose that the restore has so far kept just those of *K*. A patient-day of *K* passes, since all that counts against it is a part of *K*. It gets at least as many rows as it had. So if any other patient passed on that day, the day would have more rows than before, against 3. The record is thus rebuilt exactly.

**So the order is free to choose.** A day that came late, and found its patient's room used by later ones, gets too many rows in the calendar's order. The restore then tries the order of the days' first loads. After that it puts last the days that get too many rows, which is where a late row was dropped. It stops at five orders in all. Only 3 makes an order safe, so a bad guess costs a trial and nothing else. The load's entry carries the order, and patients get their numbers before it is used, so that no size follows from it.

The first version of this fix also asked for one load of each day, the oldest first, and for equal numbers of dropped rows. The argument needs none of those, and a nightly feed with overlaps or late rows met none.

Which of a patient's rows win a crowded day is drawn afresh. The load folds its days, as any replacement does.

**Cost.** One patient's late row decides whether 3 holds, and so whether all frequent patients get their days back. That is one more [outcome of a load](../stops-that-leak.md) that one patient can decide, and it was first rejected for that reason. But it leaks one bit as a stop does, and lost rows can't be had back. A restore that fails 3 is tried up to six times.

**What stays open.** If the limit dropped late rows of several days, no one order may suit all patients, and 3 fails. The file doesn't say which rows came late, so the four histories remain. Counts can't tell them apart: with four such patients, each of whom lacks another day, every assignment gives the same counts. A file with rows that were since deleted fails 3 too. A vault has the record.

**Tests.** `TestARestoreFromTheSameRowsKeepsTheSameDays` and `TestARestoreKeepsTheSameDaysAfterALateRowWasDropped`.
