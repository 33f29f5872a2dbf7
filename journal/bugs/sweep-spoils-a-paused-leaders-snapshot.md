# A sweep spoiled a paused leader's snapshot

**Found by** the author of the sweep, in its own argument. No release has it.

**How it showed.** A leader is paused in mid-snapshot, and the vault takes no write. Its successor sees the parts stand still, decides to delete them, and is paused in turn.
The first wakes, finds room, finishes, and lands a record that names the snapshot. The second wakes and deletes its parts, so a restore fails until the next check.

**Cause.** A leader that could not ship swept without having fenced the snapshot's writer.

**Fix.** It sweeps another's snapshot only once every voter has answered it in its term. [The argument](../resuming-uploads.md#why-that-is-safe) has the rule and its price.

**What is left.** Raft can't fence a leader of a cloned group: `TestKnownACopyOfAWholeGroupCanSweepTheOriginalsSnapshot`. Only never sweeping without a write would close that, and a vault that 0.6.0 has filled would then stay full.

**Tests.** `TestASweepThatIsPausedSpoilsNoRecord`, in which the restore lacked a part before the fix, and `TestAMachineLearnsWhenEveryVoterFollowsIt`.
