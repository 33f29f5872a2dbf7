# A new job paid for part of an answer that was charged a moment earlier

**Found by** reading, as [a limit of the checks of waiting jobs](../doubt-never-charges.md).

**How it showed.** A grouped count and its top ten, sent together, both paid. Sent one after the other, the second was free.

**Cause.** A home looked for a whole answer only when a job arrived. It missed one that was proposed and not yet applied, or that was charged while the job's other shards voted.

**Fix.** Before a new job's charge is proposed, it waits once for any such proposal, and looks again if anything was charged meanwhile. That costs it one commit at most. If the part is ahead of the whole in the log, both pay, as they would one after the other.

**Tests.** `TestANewJobPaysForNoPartOfAnAnswerThatIsAheadOfItInTheLog` in `internal/ledger/leader`.
