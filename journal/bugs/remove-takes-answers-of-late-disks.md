# A waiting removal went through when its nodes came back before their disks

**Found by** a trial of disks and upgrades. Five silent nodes of nine were drained, and `remove` rightly waited. They booted before their disks were mounted, every removal succeeded, and 20 of 45 paid answers were gone.

**Cause.** A node on another disk counted as one whose answers are lost, and the check ended with "without a silent node, waiting can save nothing". That is false of a disk that is late.

**Fix.** While nodes on other disks could hold every copy, and one of them is draining, a removal waits as it does for silent nodes.

**Cost.** If those disks are really gone, the removal needs `--lose answers`, and the cluster is not healthy until then or until the drain is undone. Nodes that are drained only after the cluster has
settled on their empty folders are still taken to have lost their disks.

**Test.** `TestDrainingNodesThatReturnOnOtherDisksAreStillNeeded`.
