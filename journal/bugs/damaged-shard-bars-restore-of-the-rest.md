# One damaged shard and one silent node barred every restore

**Found by** a tester of the fixes to restores, before 0.5.0 was released.

**How it showed.** With the site lost, `restore --all` refused the damaged shard. A restore of the catalog and the sound shard was ordered and never carried out, and no log said why.

**Cause.** While a node was silent, a new lineage needed an order for every group. A shard that cannot be replayed is never ordered.

**Fix.** Such a shard needs no order if the silent nodes are too few to be a majority of any group: it is lost either way. Otherwise they may have its only sound copy, so the restore still waits, and the log names them. The placement is not used, since a replica may have been moving.

**Test.** `TestADamagedShardAndASilentNodeDoNotBarTheRestoreOfTheRest`.
