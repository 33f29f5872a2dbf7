# After a change of leader, stranded jobs were neither reported nor abandoned

**Found by** a tester of the defaults.

**How it showed.** The status was healthy, and `ration abandon` exited 0 with no job abandoned, while charged jobs on lost rows could never be answered.

**Cause.** A leader listed a job as stuck only once its own lease of that job had failed, and a new leader has had none.

**Fix.** It also lists each unfinished job that it has inherited. The asking node still keeps only those whose rows are lost.

**Test.** `TestANewLeaderListsTheJobsThatMayBeStuck`.
