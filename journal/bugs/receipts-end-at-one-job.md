# One unavailable job or shard kept an auditor from all receipts

**Found by** reading the auditor's tools, and shown with a frozen shard on real processes.

**How it showed.** `ration audit receipts` ended with 503 and no receipt, for good, although `audit export --partial` worked.

**Cause.** It began with a whole export, and ended at the first job that got 503, as one does whose answer can never be computed.

**Fix.** It takes `--partial` too, and then names each job that it leaves out. The verifiers count those as not seen.

**Test.** `TestReceiptsCanBeGatheredPastAJobThatIsUnavailable` and `TestAFrozenShardEndsNeitherRevocationsNorExportsOfOtherDays`.

**Two leads that were no bugs.** A key can be rotated while a shard is frozen. And `--strict` must fail after a job was abandoned: only the cluster's word shows that such a charge released nothing.
