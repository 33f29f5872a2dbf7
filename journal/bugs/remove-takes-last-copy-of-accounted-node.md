# A node that had been accounted for was removed with the last copy

**Found by** a trial of the operator's tools. A dead node with a sound disk was drained, and the cluster settled. Then an answer's three keepers lost
their disks. `cluster remove` took the dead node without `--lose`, and advised erasing it.

**Cause.** Once the others had all of a node's answers, it never counted again.

**Fix.** It counts again when the disks that are gone could have held every copy. Status then names it, the cluster does not settle, and its removal needs `--lose answers`.

**Test.** `TestSilentNodesAreNeededOnlyIfTheyCouldHoldEveryCopy`. A read still reports such an answer as lost meanwhile, beside the line that names the silent node.
