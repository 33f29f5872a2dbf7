# The next day's visits were stored on the last day

Found by a trial of the mends to loading. Dates without times began on the day after `--to`, and the last day counted twice its visits.

**Cause.** [An earlier mend](midnights-by-date-refuse-sound-files.md) never judged that date alone, as a file may have only its first hours.

**Fix.** It is judged alone if the file has a later date. `TestAFileThatChangesBetweenDatesAndTimesMovesNoVisit` shows it, and so does the trial's script on a cluster.

**Cost.** If that date is the file's last, its midnights pass for real times unless they are most of the column. They look just like a last slot of the evening.
