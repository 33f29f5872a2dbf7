# The console reads all of an analyst's jobs at each edit

**Found by** a trial of the console's fixes. With 30,000 old jobs a price took 3.6 seconds and Run 8.9, against 0.3 and 0.1, and the price always said that the jobs can't be listed.

**Cause.** The fix for [later pages](console-misses-waiting-job-past-200.md) reads the list to its end or its time-out, and keeps nothing.

**Fix.** The node lists only the jobs that wait for the form's days. See [the design](../console-job-ids.md).

**Test.** `TestOutages/reads-no-history` and `TestTheJobsThatWaitForSomeDaysAreListedAlone`.
