# Run misses a waiting job when the list of jobs is slow (open)

**Found by** the developer of the console's fixes, as what the fix for [later pages](bug-console-misses-waiting-job-past-200.md) left.

**Cause.** Run reads the list for 8 seconds, and then goes on with what it has. A like job from another tab or program is not cancelled, and both can be charged.

**Not fixed,** for lack of time. Refusing to run would stop every question while the shard that lists the analyst's jobs is away.

**Test.** `TestOutages/known-misses-a-job-in-a-slow-list` shows it, and is then skipped.
