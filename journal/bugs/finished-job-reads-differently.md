# A paid job read differently once its answer was stored

**Found by** `TestUpkeepSeeds`, in all 16 seeds, during the work on release 0.7.0. No release has it.

**Cause.** A job had begun to show the tables that it reads, for the reason of its wait. Its record drops those when its answer is stored.

**Fix.** Only a waiting job shows them.

**Test.** `TestUpkeepSeeds` in `internal/ledger/simulation`.
