# A charged job that no node could compute had no end

**Found by** reading the code, in an earlier round.

**Cause.** A panic in evaluation, or a failure to plan, was taken for a passing fault, so the job went from node to node for ever. A revoked user's job was left with its seed until somebody read it.

**Fix.** Plans and answers are the same on every node, so a node that fails at either, on the data that the charge pinned, has the home end the job as `abandoned`, and logs an error.
A revoked user's job is finished like any other. Only a new leader leaves it, for an hour, so that revoking a user still stops a job that ends nodes for some unknown reason.
Counting the nodes that a job has ended was set aside: they cannot tell that from any other crash, and would give up sound jobs. A panic in a scan's kernels would still end its node. None is known.

**Test.** `TestAChargeThatNoNodeCanComputeHasAnEnd` and `TestARevokedUsersJobIsFinished`.

**Cost.** A job that a bug stops is given up, with its charge, where a later release might have finished it.
