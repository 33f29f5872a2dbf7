# A late mount hid the answers of temporary disks

**Found by** [a trial of disks](../trying-disks-and-upgrades.md). With `disks: temporary`, all keepers started before their disks of answers were mounted. The mounts then hid every copy of the newest answers, and their retries got 503.

**Cause.** A node that notices a mount starts again, with whatever the new folder has.

**Fix.** It keeps the old folder open, and first copies that one's answers to the new one, unless that is another node's. At first it asked for its own label there, which a tester showed that a blank disk lacks. An answer never changes, so a spare copy harms nothing.

**Cost.** That restart takes as long as the copy, which was not timed.

**Test.** `TestALateMountHidesNoAnswerOfATemporaryDisk`, in which two renames stand for the mount.

## While the node is stopped

A disk that is mounted while its node is stopped replaces one that the operator had called new, and only root can see what lies under it. The status reports such a loss, and the manual says how to copy the files back.

The node could refuse to store answers in an empty folder, but that is the default setting. It could keep a second copy elsewhere in `data_dir`, but that would put all answers on the disk that they were meant to stay off. No code was tried.

**Open.** `test/known/cases/late-mount-hides-a-stopped-nodes-answers.py` shows it.
