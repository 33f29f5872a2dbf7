# A deletion of spans needed the column of their ends

**Found by** a tester of loads.

**How it showed.** A file with the patient, the start and the key stopped under `--delete`, though the manual asks for no more.

**Cause.** The command reads each end to find a span's years. A deletion covers all years anyway.

**Fix.** Its file may lack that column. That costs nothing.

**Test.** `TestADeletionOfSpansNeedsNoEnds`.
