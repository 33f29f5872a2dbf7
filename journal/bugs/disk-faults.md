# Five faults of disks that no test met

**Found by** a trial of 0.2.0, the last two by reading. All were [mended earlier in this release](../full-disks.md#four-faults-that-no-test-met).

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A panic at every start | Pebble rewrote a blob file that had a bad bit | None is made or rewritten, and a bad one counts as damage | `TestLargeValuesGoInNoBlobFile`, `TestABadBitInAnEarlierReleasesBlobFileIsReportedAsDamage` |
| Damage on the disk passed the scrubs | They read the page cache | All three drop a file's pages first | `TestADroppedFileMustBeReadFromTheDisk`, which shows only that dropping works |
| A copy of an answer was counted, and wasn't there | Pages stay readable after a failed sync | The last records are written again at a start | `TestARecordFromAFailedSyncIsWrittenAgainBeforeItCounts` |
| A hole in the catalog's file | Its offset moved on after a failed write | Records are kept until they are synced | `TestAFailedWriteLeavesNoHole` |
| A pinned block could be freed | It was judged by a newer view than the one that asked | It is judged by that view | `TestAPinFreesNoBlockThatWasSupersededAfterTheViewThatAsked` |

Scrubs now cost real reads.
