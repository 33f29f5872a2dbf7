# A second job could time the first one's cold work

**Found by** a tester of [the wait for cold work](../waiting-for-cold-work.md), which was meant to hide that.

**How it showed.** While one job made the arrays of a million patients, small cold jobs on another dataset were held up until it had.

**Cause.** A node had one place for cold work on each core, and a place was given back when the work ended.

**Fix.** A scan takes its places before its allowance begins, and keeps them to its end. There are 64 for each core, and the work gives way to other goroutines after each tile.

**Cost.** A cold job waits if a great many others are in their waits.

**What is left.** The work still uses the machine's processors, which other jobs can notice.

**Test.** `TestOneScansColdWorkHoldsUpNoOthers`.
