# A restore from a short file passed a patient's limit on days

**Found by** a tester of loads, by reading. Release 0.4.0 has it.

**How it showed.** Two days were lost, and restored with `--restore all --allow-fewer` from a file that lacked a patient. They then kept two more days, so jobs could read three under a limit of two.

**Cause.** The catalog's counts showed that the file was short. But `--allow-fewer`, which the stop advised, gave up both the rows and the record of their patients.

**Fix.** A day is *short* if it has lost its rows and its record, and the file has fewer rows there than were surely stored. That allows for as many rows of each erased patient as the limits keep, and for rows that two feeds' totals may both count. A short day stops `all` and `prepare`. With `--allow-short-days` it counts against everybody, which is safe whoever was kept. The other days count as before.

It takes its own flag because it can't be undone, and a long run of such days stays empty. `--allow-fewer` is also needed for other reasons.

**What stays open.** A file can lack a patient and still have enough rows: theirs was deleted, or others were added or dropped. Or it lacks no more than the erased patients may have had, which in a small dataset can be all: nothing may record how many that was, and a steward can no longer send them. Two histories that differ only in whose row that was leave the same counts, so only counting the day against everybody is safe in both. That is `--restore some`. Doing it for each day that ever lost a row would empty the restore of any feed that corrects itself.

**Cost.** Whether a day is short is one more [outcome of a load](../stops-that-leak.md) that one patient's row can decide. Until every node is upgraded, a short file needs `some`.

**Test.** `TestARestoreFromAShortFilePassesNoPatientsDays`.
