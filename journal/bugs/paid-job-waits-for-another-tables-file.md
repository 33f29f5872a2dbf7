# A paid job waited for a file that it did not read

**Found by** a tester of [the fix for repeated scans](repeated-scan-is-unpaid.md), which had caused it.

**How it showed.** A node died after some charges, and lost a segment of another table. Those jobs never got their answers.

**Cause.** To save numbers, no later computation began while any file of the job's days was out of reach.

**Fix.** Such a job is tried all the same, with growing pauses.

**Cost.** A real outage of an hour uses seven numbers on each node that tries. On three nodes the delay that follows is then about 120 times a first scan's.

**Tests.** `TestAPaidJobIsTriedThoughItsDaysLackSomeFile` and `TestALongOutageOfRowsUsesUpFewNumbers`.

## After a second fault

A reader saw that the pauses also grew while some other fault failed the job's scans. When that had passed, the job still waited for up to an hour, since the other table's file stayed lost.

A job now pauses only if it lacks a file that a scan of its own tables reads. That still includes another table's segment which an unmerged load changes, and days that were given up as lost.

The tests are `TestAnotherTablesLostFilePutsNoPauseBetweenAJobsTries` and `TestAPaidJobWaitsOnlyForTheSegmentsOfItsTables`. It was not run on real processes.
