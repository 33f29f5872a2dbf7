# A proven rollback stopped every node

**Found by** a trial of 0.2.0. After a rollback, the node with the catalog's lost history became its leader and vouched for that copy. The sound nodes
condemned themselves, and the manual's remedy would have erased the ledger.

**Cause.** A leader vouched for its node's copy without comparing it with the group's history, and a node with a forked copy had no way back.

**Fix.** It was mended earlier in this release. A replica knows if the copy differs from what it has applied. Such a node sets the copy aside, fetches the
group's, repeats the lost revocations and reports the rest. A candidate also takes the time from its voters, so one wrong clock does not spoil the order of terms.

A later trial found three faults in the healing: [a lost cap](healed-fork-keeps-lost-cap.md), [a lost user's jobs](healed-fork-gives-jobs-to-another-user.md)
and [a revoked user](healed-fork-revives-revoked-user.md).

**Test.** `TestAForkedCatalogHealsAndReportsWhatItLost`, `TestAForkedMajorityOfCopiesHealsToo` and `TestACandidateTakesTheTimeFromItsVoters`.
