# A reclaim of one day ended the stop for the others

**Found by** a tester of erasures. No release had this stop.

**How it showed.** One load removed a week's misdated rows, and the steward reclaimed one empty day of it. The corrected file then lost its rows to the other days, with exit 0.

**Cause.** A removal was forgotten once any reclaim overlapped it.

**Fix.** Only a reclaim of all its days does that. The buckets count just the days that are still kept and empty, so reclaiming the right few ends the stop as before.

A tester of the fix found that a token also missed the stop if a steward had removed its rows without `--source`. Such a load now counts for each source whose days it replaced.

**Tests.** `TestOnlyAReclaimOfAllItsDaysEndsARemoval` and `TestATokenStopsAtDaysThatAStewardHasEmptied`.
