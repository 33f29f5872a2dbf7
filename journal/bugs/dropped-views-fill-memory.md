# Drops of views that never existed filled every node's memory

**Found by** a tester of limits.

**How it showed.** 2,000 statements of 256 long names each ended nodes of 512 MiB, and again at each start.

**Cause.** A drop counted as 1 KiB of its analyst's 64 MiB. The catalog kept a text for each name, so that a late `CREATE` can't overtake the drop.

**Fix.** The catalog keeps 16 bytes of a hash for each, which also lets a cluster start that is already full. Once every node has this release, a change counts as its whole size, and 512 bytes for each name.
One owner can then leave about 130,000 names.

Forgetting the oldest names would bound them too. But replicas of two releases would then decide a late change differently.

**Test.** `TestDropsOfViewsThatNeverExistedCountByTheirNames`.
