# A new leader began the wait for a free answer again

**Found by** the design of [that wait](../doubt-never-charges.md#a-free-answer-that-is-out-of-reach).

**How it showed.** A job was queued for another reason, and later found a free answer that no node could read. It is refused after two minutes, but each new leader counted those from the start. So it could pass five minutes undecided.

**Cause.** Only the leader's memory had the time. A job that had the doubt on arrival was counted from then, by a rule of its own.

**Fix.** Once the wait has lasted 20 seconds, the leader logs its end by the shard's clock. That replaces the other rule. Counting every job from its arrival was simpler, but a zone's loss would then refuse old jobs after 20 seconds.

**Cost.** One lazy entry for each such job. Until every node is upgraded, any new leader starts again.

**Test.** `TestANewLeaderStartsNoNewWaitForALostAnswer`.
