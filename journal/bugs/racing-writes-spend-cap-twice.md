# A store whose conditional writes are not atomic was accepted

**Found by** a tester of outside stores.

**How it showed.** An old leader's slow write put its record back over a restore's order, and both clusters sold the same cap.

**Cause.** The probe made one write at a time, so it passed a store that tests a condition only as the write arrives.

**Fix.** The probe also starts four writes of 64 KB from one tag at once, up to eight times, for creating and for replacing. Two winners refuse the store. No probe can prove that a store is atomic, and a vault that is already attached is probed only by a rebuild. S3's 409 for writes that meet now counts as a failed condition.

**Cost.** Attaching makes a few more writes.

**Test.** `TestTheProbeRacesBothConditions`.
