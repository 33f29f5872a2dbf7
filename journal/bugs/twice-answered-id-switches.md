# An ID that was answered twice switched between its answers

**Found by** a tester of restores, once, for an ID that [release 0.4.0 had charged at two homes](../one-meaning.md). The cause was found by reading.

**Cause.** A read follows the ID's first claim at the index. While the index is silent, as it is during its restore, the read asks every shard. It took the first job that had claimed the ID, by the shards' numbers, and both had.

**Fix.** It takes the earlier job. A second tester found that the index did not, if it had missed both jobs and heard of the later one first. So a read now compares the jobs of all claims, by the same rule.

**Limit.** If the earlier job's home is silent, and the index is too or has yet to hear of that job, the read gives the later job. Both answers are paid for, and both are right.

**Tests.** `TestOfTwoJobsThatClaimedOneIDTheEarlierStands`, `TestTheEarlierJobStandsThoughItsIndexHeardOfItLast`
