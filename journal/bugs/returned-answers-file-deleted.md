# A file of answers that is put back while its node runs was deleted unread

**Found by** a trial of the fixes to disks and stored answers. The files of all three keepers were away across a restart. They were copied back, or moved back after one more restart, and all 20 answers in them were lost.

**Cause.** A start without the newest file uses its number again, so the returning file takes a live one's name. The newer answers are fetched again, and the file then counts as empty.
The node notices a replacement only of the file that it has open, and only by its inode.

**Fix.** No file is deleted whose size is not the indexed one. The next start indexes it.

**Cost.** A file that ends in a failed write keeps its space until the next start.

**Still open.** If the file is copied over the one that the node has open, the next answers overwrite part of it. A check of the size before each write was not tried: a failed write also leaves
the file longer. `test/known/cases/returned-answers-file-overwritten.py` shows it.
If it is moved there instead, and a newer answer that it replaces has no other copy, its first records stay unindexed: 1 of 4 was not found.

**Test.** `TestAFileThatIsPutBackIsNeitherOverwrittenNorDeleted`, and both forms of the trial's script.
