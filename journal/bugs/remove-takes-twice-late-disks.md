# A removal took answers from disks that were late a second time

**Found by** a trial of the last fixes. New nodes began on their mount points, went over to their disks, and took answers. Ten started on the same mount points again, and most were removed with no `--lose`. Up to 5 of 120 paid answers were gone.

**Cause.** When the nodes first changed disks together, the catalog [awaited the old ones](remove-after-healthy-on-late-disks.md), which were the mount points. A return to an awaited disk did not count as leaving
another, so the real disks were forgotten.

**Fix.** Every [listed disk](remove-takes-unnoted-disks.md) that nodes leave together is awaited, wherever they go, and a node can have several.

Nodes that go back from their mount points one at a time would then have counted as leaving together, so each now has the cluster settle first. That also ended a hang that the test found: after such a return,
a node that was drained before any status had been asked for could never be removed. A full mount point keeps the cluster from settling, so the node gives up after 30 looks.

**Cost.** Nodes that heal on their mount points, and are then restarted together onto their disks, need `--lose answers` for their removal. Answers that were paid for meanwhile may indeed be only under the mounts.

**Test.** `TestANodeIsNotRemovedWhileItsDiskIsLateASecondTime` and `TestNodesThatWentBackToTheirDisksByThemselvesCanBeRemoved`.
