# A slow first attempt at a step of a load was never repeated

Found by the race tests on an overloaded machine, where sixteen tests of the block store failed with "the load is incomplete". A wait of ten seconds for the copies' count had run out.

**Cause.** That wait was too short, and was lengthened. But [the change to how loads are decided](../deciding-a-load.md) had also started the five seconds for further attempts
before the first one, so a slow failure was final.

**Fix.** They start at the first failure again. `TestASlowFirstAttemptLeavesTimeForAnother` shows it.
