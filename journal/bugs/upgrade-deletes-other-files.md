# Four faults in the vault's own fixes

**Found by** a tester of the vault, before release 0.7.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rolling upgrade from 0.6.0 deleted other people's files in one of three sound stores. | Each new node asked for [a comparison](file-in-one-store.md), and a leader of 0.6.0 ran it with [its deletions](catch-up-deletes-other-files.md). | A node owes the comparison until every node is upgraded, and does not stop as settled before that. | `TestStoresAreComparedOnlyOnceEveryNodeIsUpgraded` |
| `ration disk vouch --all` passed over a booted node that refused every token. | It asked whether the copy of the catalog was stale, and not whether tokens pass. | It asks the latter. | `TestAWordForAllMachinesReachesOneThatOnlyRefusesTokens` |
| An erasure was complete on a bucket with suspended versioning, whose versions the nodes may not list. | The check for a gateway's page refused the bucket's own reply about its setting. | That reply passes. | `TestASuspendedBucketWhoseVersionsNoNodeMayListHoldsUpAnErasure` |
| After a rebuild, the drill failed for good under a healthy status. 0.6.0 did that too. | A store had missed the deletion of `unfilled`, and the nodes never read it again. | It is read after each catch-up, and the rebuild's last step is repeated. | `TestAStoreThatMissedTheEndOfARebuildHasItRepeated` |

**Cost.** A file that a crash leaves in one store during an upgrade is copied only at the upgrade's end. The last case costs a second backfill.

**What is left.** A store that misses a write while a node of 0.6.0 leads is still caught up by that node, with its deletions.
