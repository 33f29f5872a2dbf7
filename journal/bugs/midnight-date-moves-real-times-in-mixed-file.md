# `--midnight date` moved real midnights in a file of mostly dates

Found by a trial of the mends to loading. Visits at 19:00 in New York went to the next day.

**Cause.** [An earlier mend](midnights-by-date-refuse-sound-files.md) called a file unmixed if over half of it was at midnight.

**Fix.** It is unmixed only if all of it is, or none. `TestAFileThatChangesBetweenDatesAndTimesMovesNoVisit` shows it, and so does the trial's script on a cluster.

**Cost.** None.
