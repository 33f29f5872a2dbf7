# A file of answers that is put back while its node runs can be deleted unread

**Found by** the tester of the fixes to disks and stored answers. The files of all three keepers were away across a restart. They were copied back, or moved back after one more restart, and all 20 answers in them were lost.

**Cause.** A start without the newest file uses its number again, so the returning file takes a live one's name. The newer answers are fetched again, and the file then counts as empty.
The node notices a replacement only of the file that it has open, and only by its inode.

**Still open,** with no attempt: it was found too late for a fix to be tested. One to try is to delete no file whose size is not the indexed one. That would not keep the writer from overwriting part of a file that was copied over its own.

**Test.** `test/known/cases/returned-answers-file-deleted.py`.
