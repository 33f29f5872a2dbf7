# Replaced lookups stayed in every node's memory

**Found by** a tester of memory.

**How it showed.** After 26 updates of a lookup of 6 MiB, a node of 1 GiB could not start.

**Cause.** Each revision kept its decoded lookups for good, since a job is finished under the revision that it was planned under.

**Fix.** An earlier revision keeps only its lookups' names, columns and digests. A job that needs the rows gets them from the log's patches, and they stay only while some plan holds them. Columns that share a code list also share its longer version after an update.

**Cost.** Planning under a replaced lookup first reads that revision again. The patches stay in memory, and so do 16 bytes for each code of a list that an update lengthens.

**Test.** `TestAReplacedLookupLeavesMemoryAndCanStillBeRead`.
