# The status calls a finished job stranded

**Found by** a random round of `test/together`. During a zone cut the status once said "1 charged jobs can never be answered", and advised `ration abandon`. Every job was answered.

**Cause.** A node lists the unfinished jobs, refreshes its catalog, and then judges their rows. A job had been charged just before the cut, and an erasure had replaced its rows. It was finished about 70 ms after the status was asked for, so its old rows could be let go. A node that was slow between the two steps then took rows that were rightly gone for a loss. Nothing was at risk, since `ration abandon` passes over a finished job.

**Fix.** A job counts as stranded only if its home, after a barrier, still lists it once its rows were seen to be gone.

**Test.** `TestAJobThatIsFinishedWhileItsRowsAreJudgedIsNotStranded`.
