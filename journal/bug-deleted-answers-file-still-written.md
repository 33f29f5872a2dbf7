# A node goes on storing answers in a file that was deleted or replaced (open)

**Found by** the tester of the record. The newest file of answers was deleted under a running node. It noticed, reported health, and confirmed new copies that it could never read, so one later fault lost a paid answer.
The tester of the last mends showed the same for a file that is replaced by a copy.

**Cause.** The writer keeps the file open, while readers open it by name. Repair writes the fetched copies into the same file.

**Tried, and undone.** A read that found its file gone closed the store, which opened again as after a restart. That ended the first case, but not the second, and it [overwrote a file that came back](bug-returned-answers-file-overwritten.md).

**Left to try.** End the open file at any failed read of it, without opening the store again, so that no number is used twice.

**Test.** `test/known/cases/deleted-answers-file-still-written.py`, which is expected to fail.
