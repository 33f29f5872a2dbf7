# The status counted a moved node on its old machine

**Found by** a trial of the operator's tools. A node was moved with `peers` onto another node's machine, and the status still said that any one machine could be spared.

**Cause.** Machines were counted by the addresses in the catalog, which a move does not change.

**Fix.** They are counted by the addresses that the reporting node dials, which the status also shows.

**Test.** `TestAMovedNodeCountsOnItsNewMachine`.
