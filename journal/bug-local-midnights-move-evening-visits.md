# `--midnight date` can move real times beside local midnights (open)

Found by the last retester of loading. A column had dates as midnights in the schema's zone, and real times in UTC. The load stopped at those of 19:00 in New York, and `--midnight date` then put them on the next day.

**Cause.** Since [a fix](bug-summer-midnights-shorten-stays.md), midnights that stay on their day count towards calling a column one of dates.

**Not fixed.** Leaving out the midnights of the schema's own zone was weighed: London's winter midnights are such under `zone: UTC`, so that would undo the fix. It stays, since the older bug
misread a file with no flag and no word. Comparing the two kinds' offsets was not tried.

**Test.** `test/known/cases/local-midnights-move-evening-visits.py`, which is expected to fail.
