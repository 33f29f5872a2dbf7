# The status overlooked a node that no group heard

**Found by** a tester of the operator's tools, as the rest of [a restore's bug](restore-starts-a-rival-lineage.md).

**How it showed.** A spare had no lineage, or another than its peers, so every group ignored it. It had no replica, so nothing showed, and the cluster was called healthy.

**Cause.** Each node reported its lineage, and only a restore read that.

**Fix.** The status names each ready node whose lineage is not that of the catalog's leader.

**Test.** A case of `TestSummarize`. The known ways into that state are mended, so no test has it on real nodes.
