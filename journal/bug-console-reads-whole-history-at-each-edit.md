# The console reads all of an analyst's jobs at each edit (open)

**Found by** the tester of the console's fixes. With 30,000 old jobs a price took 3.6 seconds and Run 8.9, against 0.3 and 0.1, and the price always said that the jobs can't be listed.

**Cause.** The fix for [later pages](bug-console-misses-waiting-job-past-200.md) reads the list to its end or its time-out, and keeps nothing.

**Not fixed,** for lack of time. The API would need to list waiting jobs alone. That fix stays, since paying twice is worse than waiting.

**Test.** `TestOutages/known-reads-every-job-at-each-edit` shows it, and is then skipped.
