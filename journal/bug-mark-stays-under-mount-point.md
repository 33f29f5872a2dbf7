# A node kept its mark under the mount point, and the true one went stale

**Found by** the tester of the fixes to disks and stored answers. A node started before its mark's disk, which was mounted three seconds later. It then took part in a charge.
When its machine booted with an older `data_dir` and the other witness was down, the true mark let that pass, and the cap was sold twice.

**Cause.** The mark file was opened once, and the node watched only `data_dir` for a mount.

**Fix.** The node starts again, in the same process, when `mark_file` names another file that knows the disk in use. That file then follows the disk, or refuses it if it is old.

**Not built.** Starting again at any new file. If the marks are mounted before the data, the node is still on the data's mount point, which the true file may refuse, with votes that its groups need.

**Test.** `TestANodeGoesOverToItsMarkFileWhenThatIsMounted`, and the tester's script with real mounts.

**Cost.** The node is away for a moment. A mounted file that has never met the disk is taken up only at the next start.
