# A mark file that 0.2.0 left under a mount point refuses the true disk

**Found by** the retester of disks and stored answers. Each of three nodes had once started under 0.2.0 before its disks were mounted. After the upgrade they started late again, and the data disks
came first. Every node set its sound ledger aside, and the cluster froze. The next restart [deleted those ledgers](empty-folder-displaces-set-aside.md), which is fixed.

**Cause.** A node waits for a mark file that is missing, but this one is there. It names the log that 0.2.0 began on the mount point, so the true log does not reach it.
Nothing in the file tells it from the true mark of a node that has been given an old disk.

**Still open.** Passing a disk that the mark file never met was [built and undone](../late-marks.md), since it let an old disk vote. It had not covered these files either, as 0.2.0 kept only the last disk's mark.

**The way back,** if a shard is frozen so. Stop the nodes, and mount all of their disks. On each, move `replica/current` away, and give that name to the folder that was set aside when the node started late.
Start them. The true mark checks that folder like any other. On three nodes the paid job then had its bytes, a second one was refused, and the cluster turned healthy.

**Test.** `test/known/cases/old-mark-refuses-true-disk.py`.
