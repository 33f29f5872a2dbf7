# The status counted copies that did not exist

**Found by** a tester of the operator's tools, on release 0.6.0.

**How it showed.** One keeper's disk was full, so a load was on only two of three. One of those died, and `survives` still allowed another failure. That left the day with no copy.

**Cause.** A keeper that lacked only the newest loads counted as whole, since those are on a majority. That holds only while all keepers are up.

**Fix.** Such keepers are taken off the count, up to the number that a write can do without.

**Cost.** While a keeper is down, `survives` can dip during a load.

**Test.** `TestAKeeperThatLacksTheNewestRowsCountsOnlyAsFarAsTheyMustBeElsewhere` in `internal/server/health`.
