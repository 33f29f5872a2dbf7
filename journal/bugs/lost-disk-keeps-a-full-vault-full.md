# One lost disk kept a full vault full

**Found by** a tester of the stores, in the fix of [a sweep that spoiled a snapshot](sweep-spoils-a-paused-leaders-snapshot.md). No release has it.

**How it showed.** Abandoned parts had filled the vault, and one node rejoined with an empty disk before the sweep. With all three nodes up, 402 MB stayed, and no job was answered in 130 seconds.

**Cause.** A leader that can't write sweeps another's snapshot only if the members have not changed since, because a removed leader may be paused. A rejoin replaces a member too.

**Fix.** Only a change that takes a node's vote counts. A node that answers under a new replica has ended its old one. [The argument](../resuming-uploads.md#why-that-is-safe) names what that assumes.

**Tests.** `TestAMachineLearnsWhenEveryVoterFollowsIt` and `test/known/mended/lost-disk-keeps-a-full-vault-full.py`.
