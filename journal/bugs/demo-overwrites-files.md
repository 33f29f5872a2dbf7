# The demo overwrote a steward's files

**Found by** a trial of the operator's tools. `demo --dir` replaced `visits.csv` and `visits.yaml`, and then said to delete the folder.

**Cause.** It refused only a folder that held a cluster.

**Fix.** It refuses any folder that is not empty.

**Test.** `TestTheDemoOverwritesNothing`. It cost nothing.
