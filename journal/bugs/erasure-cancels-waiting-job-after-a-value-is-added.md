# An erasure cancelled a waiting job that could miss no row

**Found by** a tester of this release's fixes. After a column had gained a value, an erasure or another table's load cancelled the jobs that read it.

**Cause.** Any new version of the job's days counted as a load under the newest revision.

**Fix.** Only loads that can bring rows to one of the job's own tables count.

**Test.** `TestAnErasureCancelsNoJobThatWaitedWhileAValueWasAdded`.
