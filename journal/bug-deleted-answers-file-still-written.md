# A node went on storing answers in a file that had been deleted

**Found by** the tester of the record. The newest file of answers was deleted under a running node. It noticed, reported health, and confirmed new copies that it could never read, so one later fault lost a paid answer.

**Cause.** The writer kept the file open, while readers open it by name. Repair wrote the fetched copies into the same file.

**Fix.** A read that finds its file gone closes the store, which opens again as after a restart. That already counts a missing file as damage, and fetches its answers.

**Cost.** Until some read meets the file, as a retry or the daily scrub does, its deletion is unnoticed, like other damage.

**Test.** `TestASegmentThatIsDeletedWhileOpenIsWrittenNoMore`, and the tester's script on a cluster.
