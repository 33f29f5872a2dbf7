# One changed bit of a vocabulary gave a wrong, paid answer

**Found by** a tester of the operator's tools.

**How it showed.** A bit changed on one node's disk, with the file's size and date as they were. A count through that node was wrong, and every retry repeated it.

**Cause.** A node checked a file's hash once, and then read it through a mapping until the next scrub.

**Fix.** While it checks the hash, a node takes a CRC-32C of each 4 KiB. `section.read` is the only way to the file's bytes, and tests each page once in each use of the file.
A wrong page fails that use as an unreadable one does: the node fetches the piece again, and the job is planned elsewhere or later.

Sums in the file would need a new format, and leave the vocabularies of 0.6.0 unguarded. Testing a page only once would miss one that is read from the disk again.

**Test.** `TestABitThatChangesAfterTheCheckIsNeverRead`.

**Cost.** 12 bytes of memory for each page, and 4 more in its piece, which is 8 MB for a vocabulary of 2 GB.
In two runs on a busy machine, `BenchmarkPlanningConceptSets` took 5% and 14% more processor time than at 0.6.0. Only the first plan of a set reads the file.
