# A stale node let the wrong file empty a loaded day

Found by a trial of the clients. A cut-off node's ticket said that the day was new, and the client's guard rested on that.

**Fix.** The guard had already moved to the node that builds the block, which closed the trial's script. Two holes were left. The commit ignored what a replacing load was made
against, which [it now checks](../deciding-a-load.md). And a node that could not reach the stored day skipped the guard. It now does so only if the day is known to be lost, or with `--allow-fewer`.
`TestALateCommitUndoesNoLoad` and `TestADayOutOfReachIsNotReplacedUnseen` show them. A node that lacks the ticket's version says so after two seconds, where it waited until the client left.

**Cost.** Replacing a day whose holders are all down, and not removed, needs `--allow-fewer`.
