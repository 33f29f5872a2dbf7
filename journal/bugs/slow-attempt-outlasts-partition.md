# A load was given up on the word of an attempt that began in a partition

**Found by** the race tests on an overloaded machine, where `TestLoadOutlivesAShortPartition` failed with "the load is incomplete, so run it again".

**How it showed.** With 50 copies of that test beside the package's others on four cores, 15 failed. In 13, the last attempt began early, while a peer still
counted as down, and took 5 to 16 seconds. All four with that message were of this kind, and both peers were up when they ended.

**Cause.** An attempt asks only the nodes that are up when it begins. The five seconds of patience were checked when it ended, so one slow attempt used them all
and its old verdict was final. [An earlier fix](slow-attempt-not-repeated.md) had mended this for the first attempt only.

**Fix.** A step is given up only when an attempt that began after the five seconds has failed.

**Test.** `TestASlowAttemptThatBeganInAPartitionIsNotTheLast`.

**Cost.** A step that cannot succeed may make one more attempt. That is a quarter of a second as a rule, and up to another wait of two minutes for disks that hang.

**What remains.** Under the same overload 6 of 50 copies still fail, each after a new attempt: a peer still counted as down after the five seconds, which is when a load is meant to stop.

**Tries that failed.** Crowding the cores with copies of only two tests showed nothing in 160 runs. `TestADayIsNotLostWhileANodeIsSilent` ran out of its 40 seconds in the same
run of the race tests, with 28 of 264 surplus copies left to drop. That did not repeat, though single rounds of maintenance took up to 40 seconds under the overload.
