# An upload that got 503 became one node's copy of a day

Found by a trial of leads in the core. A cut-off node kept its own write of other rows under a load's ID, and nodes counted 100, 100 and 7 for good.

**Cause.** Any file with the right name was taken for the block. Reading the code showed a second use: the limit on a patient's days could be checked on such a copy, while other rows were committed.

**Fix.** A commit counts only equal copies, and [names their hashes](../deciding-a-load.md). A copy with another hash counts as damaged, and is replaced. The check of the limit asks for
blocks by hash. `TestACopyWithOtherRowsThanWereCommittedIsNeverUsed` and `TestALoadThatWasPutWithTwoSetsOfRowsIsNotConfirmed` show it.

The plain way past the limit, a loader of one's own that keeps every day, was already closed: `TestANodeRefusesALoaderThatKeepsTooManyDays` and `TestANodeChecksTheLimitOnBlocksThatOthersHold`.
