# A draining node deleted the files on a disk of answers that was mounted under it

**Found by** a trial of the fixes to disks and stored answers. `answers/` had a disk of its own, which was late. The node was drained, and the disk was mounted before it had handed over what was on the
mount point. In 3 runs of 5 it then deleted the disk's file, with the last copies of 40 answers.

**Cause.** An emptied file is deleted by its name, which meant another file by then. Only a write checked that the folder was still the same.

**Fix.** A deletion makes the same check. The status then says to restart the node.

**Test.** `TestNothingIsDeletedWhileTheFolderIsAnother`, and the trial's script with real mounts. It cost nothing on the job's path.
