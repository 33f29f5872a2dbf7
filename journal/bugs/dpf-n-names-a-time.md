# Under dpf-n a waiting job was told a time

**Found by** a trial of the core. It was told that unlocking makes room for it in about 60 minutes, though time unlocks nothing under that policy.

**Cause.** The last arrival's 1/N was read as an hour's pace.

**Fix.** The reason says that only more arrivals unlock, and names no time.

**Test.** `TestNoTimeIsNamedWhereOnlyArrivalsUnlock`.
