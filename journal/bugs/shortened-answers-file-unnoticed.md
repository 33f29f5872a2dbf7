# A removal takes the last copy of an answer if the other copy's file lost whole records

**Found by** reading: it is what [an earlier fix](remove-takes-last-copy-after-damage.md) left open.

**How it shows.** An answer is stored on two nodes while the third is down. One of the two dies, and the other restarts with a copy of its file from before that answer. The dead node is removed with no `--lose`,
and the retry gets 503. With the file left alone, the retry gets its bytes.

**Cause.** Only the index knows how long a file should be, and it reaches the disk long after the records. A file that ends between two records, past what the index knows, looks whole. So [the count](../last-copies.md) misses one failure.

**Tried.** Counting every start as a failure, until the cluster settles, had the removal refused. It was refused with both copies sound as well, so any restart while a node is dead would
call for `--lose answers`. An operator would learn to give that flag, which guards against likelier losses. It was taken out.

**Not built.** Keeping each file's length elsewhere takes a second sync for every write. To catch an old copy of the whole folder, it must be beside the mark, in a new format.
An unsynced note of the length in the same folder would be cheap, and would pass the test. But it goes back with the file when the folder is restored or a disk drops its last writes, which are the likely causes.

**Test.** Still open: `test/known/cases/shortened-answers-file-unnoticed.py`.
