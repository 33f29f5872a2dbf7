# Judging midnights by date refused sound exports

Found by a trial of the fixes to loading. One had real times with a last slot at midnight UTC, and the other was a folder of one site's dates and another's times.

**Cause.** The fix for [diluted midnights](midnights-diluted-by-other-days.md) took the date after the last for a whole one, and pooled all files.

**Fix.** That date is judged with the rest, and `--midnight date` passes if no single file mixes dates and times. `TestSoundMidnightsAreNotJudgedByAnotherFileOrAPartOfADate` shows it, and so does the trial's script on a cluster.

**Cost.** It caused [one bug](next-days-midnights-land-on-last-day.md) and left [another](midnight-date-moves-real-times-in-mixed-file.md).
