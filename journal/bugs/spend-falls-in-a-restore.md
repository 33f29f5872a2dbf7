# A day's spend falls in a restore

**Found by** [the final check](../final-check-of-0.5.0.md). A balance that was read in an outage of the vault showed 120 more than the same day after a restore. The promise is that spend never falls. Every released answer stayed paid for.

**Cause.** A balance counts a charge that was logged just as the outage began. The vault lacks that charge, so the job gets no answer, and a restore forgets it.

**Fix.** With no allowance, [a balance shows such a charge as held, and an export waits for the vault to have it](../exact-restores.md).

**Test.** `TestABalanceShowsNoSpendThatARestoreWouldForget`.
