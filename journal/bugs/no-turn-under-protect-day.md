# A reload got no turn under `protect: day`

Found by a trial of loads, in [the fix for starved backfills](feed-starves-backfill.md). A reload of 2 seconds, beside a feed to its last day, gave up after 71.

**Cause.** Nodes gave turns only under `days_per_year`, though loads of one day collide in any dataset. The count of rivals also took in loads of other days, and began at 0 after a ticket of release 0.2.

**Fix.** Every dataset has turns, and that reload ends in 7 seconds. A ticket counts only loads that collide, and one of release 0.2 starts no count.
`TestALoadGetsATurnUnderProtectDay` and `TestOnlyLoadsThatCollideAreRivals` show the first two. The last was found by reading, and has no test.

**Cost.** During a turn, the dataset's loads of other days wait too.
