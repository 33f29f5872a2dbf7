# A restore that the nodes refused left the cluster stopped

**Found by** a tester of the vault. The vault was rolled back, and the nodes were silent while `ration restore` asked them about it. They then refused the order, and decided nothing more, not even a retry.

**Cause.** An order raises the record's epoch, which fences the old group. A refusal left that epoch in place, and left the shards' orders unanswered.

**Fix.** An order notes the epoch, the head and the stage that it replaces. A refusal puts them back, for every unanswered order that names the node. A leader that knows the record to be old is not fenced by the mere order,
since it could never write the record that ends a fence. A tester showed that this rule at first missed a copy from before an earlier restore.

The first fix left the stage as refused, so that a fenced leader would write a new record. In a copy of the vault, that record made the true one look old, as a tester showed. A leader now ends its fence without writing.
**That did not mend the tester's case.** The catalog logs a barrier after any pause, and ships that to the copy, as it would any change with no restore at all. A leader could write over the older record, but a vault that was rolled back past a restore looks the same, and two clusters would then run. So this is a known issue.

**Why that is safe.** A claim and a refusal each swap the ordered record, so only one succeeds. After a refusal the new epoch never had a group, and never will. The record then has the log and the ceilings that it had before, and a leader judges it as it would have then.
An order that was claimed is never taken back, even by the refusal of a later one. And a leader that is not fenced by an order can still ship nothing, so it is in an outage, as if it had not read the order at all.

**Cost.** A new field in the record, which 0.4.0 passes over. An order by the command of 0.4.0 can't be taken back.

**Tests.** Those of `internal/shipping/restore_test.go`, and `TestAClusterThatHasRefusedAnOldVaultIsFreedByARebuild`, which used to expect the fence.
