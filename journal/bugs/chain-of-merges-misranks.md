# A chain of merges let the wrong ID's row win

**Found by** a tester who read the ranks of old IDs, and then shown on a node.

**How it showed.** After the merges 1→2, 3→4 and 2→3, a `--correct` of 3's row in a table of patients exited with 0, and the table kept the row that had come under 2.

**Cause.** A row stored its ID's rank, which was fixed at that ID's merge. After 1→2 and 3→4, a later 2→3 needs 1 below 3, and a later 4→1 needs 3 below 1. So no fixed ranks can be right.

**Fix.** A row stores the number of its ID's pair, and [the order is worked out from all pairs](../one-history.md#which-id-a-row-came-under).
A merge is tried before the catalog has its pairs, so its moved rows come sorted by rank.

**Cost.** Four bytes of each node's memory for a pair.

**Test.** The last four cases of `TestATableOfPatientsRemembersWhichIDARowCameUnder`.
