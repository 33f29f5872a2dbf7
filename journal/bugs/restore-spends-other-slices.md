# With no allowance, a restore took the budget of every other slice

**Found by** a tester of upgrades and restores. A job spent 0.99 of the cap on one value of a column. After a restore that said it wrote off nothing, the same job on another value was refused for good.

**Cause.** A restore folded each day's counters into its base, whatever the allowance.

**Fix.** With no allowance [it keeps them](../default-allowance.md#the-rule). The export calls that an `exact_restore`, and has format 5, since earlier verifiers would start new counters there.

**Left as it was.** A stored restore keeps its meaning, so the shard must have logged that every node is upgraded. A vault that 0.4.0 last wrote is still restored with a fold, and so is one with an allowance.

**Test.** `TestARestoreWithNoAllowanceKeepsEachSlicesBudget`.
