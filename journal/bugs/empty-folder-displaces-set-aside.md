# A ledger that was set aside was deleted to make room for an empty one

**Found by** the retester of disks and stored answers. [A stray mark file](old-mark-refuses-true-disk.md) made three nodes set their sound ledgers aside and begin empty ones. After a restart with
the true marks, no disk had the charge.

**Cause.** The true mark refused the empty log in turn, and a node kept only the latest folder that it had set aside.

**Fix.** A node deletes none. The earlier folder gets the first unused number, as in `set-aside.1`.

Keeping the larger of the two was the first idea, and was not built. The log's files are allocated ahead, so size says little, and a longer log need not hold what a shorter one does.

**Test.** `TestWhatIsSetAsideDisplacesNothing`. In the stray mark's case no disk of three had the charge before the fix, and all three have it after.

**Cost.** Each folder takes its room until an operator deletes it, so a disk that damages the ledger again and again fills up. Nothing changes on the job's path.
