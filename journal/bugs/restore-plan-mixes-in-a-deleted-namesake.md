# A restore's plan showed a deleted dataset under its successor's name

**Found by** a tester of restores. With an allowance, a drill gave the new dataset the old one's days and cap.

**Cause.** The plan listed every dataset's write-offs by name.

**Fix.** It leaves out those of deleted datasets, whose budget nobody can use. Those have no spend, and so no slices to fold.

**Test.** `TestADrillShowsNoCostsOfADeletedDataset`
