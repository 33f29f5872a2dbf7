# Run misses a waiting job when the list of jobs is slow

**Found by** work on the console's fixes, as what the fix for [later pages](console-misses-waiting-job-past-200.md) left.

**Cause.** Run reads the list for 8 seconds, and then goes on with what it has. A like job from another tab or program is not cancelled, and both can be charged.

**Fix.** Run lists only the jobs that wait for its days, from their own shard, and sends nothing if that fails. See [the design](../console-job-ids.md).

**Test.** `TestOutages/sends-nothing-until-the-waiting-jobs-are-listed`.
