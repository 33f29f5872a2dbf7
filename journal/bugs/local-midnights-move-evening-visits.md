# `--midnight date` moved real times beside local midnights

Found by the last retester of loading. A column had dates as midnights in the schema's zone, and real times in UTC. The load stopped at those of 19:00 in New York, and `--midnight date` then put them on the next day.

**Cause.** After [a fix](summer-midnights-shorten-stays.md), midnights that stay on their day counted towards calling any column one of dates.

**Fix.** They count only in a column that has nothing but midnights. Any other is judged as before that fix.
Leaving out the midnights of the schema's own zone would not do: London's winter midnights are such under `zone: UTC`.

**Test.** `TestTheZonesOwnMidnightsMakeNoDateOfARealTime`, and the trial's script.

**Cost.** One real time among London's midnights hides them again, if most are of the winter.
