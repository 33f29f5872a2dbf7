# A node whose folder of rows hung gained threads with each load

**Found by** a tester of hangs, as a lead. The store's simulation showed it.

**How it showed.** Each load left about nine more system calls waiting on that node: 739 after 80 loads. Go ends a process at 10,000 threads.

**Cause.** Each bucket's trial and merge asked the disk for its free space, on a thread of its own. Reads and writes already had bounds.

**Fix.** Callers share one such question, and give up after 20 seconds. A manifest is now written under the same bound as a segment.

**Cost.** None that was measured.

**Test.** `TestLoadsLeaveOnlySoManyThreadsOnAFolderThatHangs`.
