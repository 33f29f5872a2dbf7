# Two races with the deletion of a dataset

**Found by** a tester of deletions under load.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A waiting job ended as `expired`, seconds into its 24 hours. | A deletion closed its dataset, which made the job due. A load opened it again before the entry that was to cancel the job. | The shard lets no job expire before its time, and its leader waits again. This starts once every node is upgraded. | `TestAJobWhoseDatasetIsOpenedAgainExpiresOnlyInItsOwnTime` |
| An export exited 0, and failed the audit. | It had the shards from before the deletion, and the catalog from after. | The export fails, as a later one would. | `TestAnExportThatADeletionOvertakesFails` |
