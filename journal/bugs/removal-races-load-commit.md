# A removal took the only copy of a load that ended at that moment

**Found by** a trial of loads, with `--replicas 1`. A load's commit and the removal of a drained node arrived within milliseconds. Both succeeded, and days that had been confirmed were lost.

**Cause.** Each counted copies first and was proposed afterwards, and the catalog applied it whatever had come between.

**Fix.** Each entry carries the version at which it counted. The catalog refuses a removal if a load has come since, and a load if a removal has. `remove` then waits and asks again.
I did not stop counting copies on draining nodes, which is simpler, but would fail loads that are under way at a drain.

**Cost.** Two new fields in the catalog's entries. A load that loses this race gets `concurrent_change`, and must be run again.

**Test.** `TestOfALoadAndARemovalThatMissedEachOtherOneIsRefused`.
