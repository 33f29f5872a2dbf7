# A second init sold spent days again

**Found by** a trial of the operator's tools. After `init --shards 3` for the same machines, the nodes took the old data, founded two blank shards beside the old one, and 83 of 111 spent days were sold again with status healthy.

**Cause.** Nothing in `data_dir` named its cluster.

**Fix.** The folder [names its owner](../disk-owner.md), and a node that finds another name exits and changes nothing.

**Test.** `TestANodeRefusesAnothersDataAndChangesNothing` and `TestDataThatNamesNoOwnerIsAdoptedOnlyByTheNodeThatRanOnIt`. It cost a new format of `identity.json`, and old data whose mark is missing must be confirmed by its operator.
