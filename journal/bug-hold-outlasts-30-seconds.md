# A hold outlasts 30 seconds while its job's home has no majority

**Found by** the design of [the commit protocol](commit-protocol.md), and shown on real processes by a tester's checker of histories.

**How it shows.** A job's home loses its majority after another shard has logged the hold. That shard is sound, and the budget stays held until the home is back.

**Cause.** The other shards cannot tell whether the home charged the job. If it did, giving the hold back would overspend.

**Open.** A hold already ends if any shard of the job knows the outcome or never held. No fix was tried for the rest.

**Test.** `test/known/cases/hold-outlasts-30-seconds.py`, which is expected to fail.
