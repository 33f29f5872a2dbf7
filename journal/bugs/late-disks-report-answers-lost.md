# The status called answers lost that were on late disks

**Found by** a trial of disks and upgrades. Five nodes of nine started before their disks, and an analyst retried a job meanwhile. After the mounts all 45 retries got their bytes, and the status still said that answers had lost every copy.

**Cause.** A read that every node denies is reported to the catalog, where it stays until a steward acknowledges it. A node cannot tell a late disk from a lost one.

**Still open.** The status names both causes, and the manual says what to do for each. The report itself stays until it is acknowledged, so it is a known issue.
I did not build a way to take it back: that needs every failed read to be stored and tried again, and a mistake there would hide a real loss.

Two smaller rules were weighed, and both can hide one. Making no report while disks are awaited keeps silent for good when they are really gone. Ending the report when an awaited disk
returns also ends it for answers that were on another, such as the mount points, since the catalog does not know which answers were asked for.

**Test.** `TestAnswersThatNoNodeHadMayBeOnLateDisks` for the wording. `test/known/cases/late-disks-report-answers-lost.py` shows the report that stays.
