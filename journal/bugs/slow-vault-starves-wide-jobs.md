# A slow vault starved jobs across shards

**Found by** a tester of the new default allowance, before any release had it. While each write to the store took 4 seconds, no job across two shards ran, even under the allowance `unlocked`.

**Cause.** After three seconds of silence an outage is barred, and the gate opened. A yes to a hold then became a no, a second before its write landed, and so did that of each later attempt.

**Fix.** In a barred outage a yes waits for up to 10 seconds. It leaves under the same tests as before, so nothing new is released. When a vault hangs, the holds that were just taken last that much longer.
Slower stores needed [more](very-slow-vault-starves-wide-jobs.md).

**Test.** `TestAWideJobRunsOverAVaultWhoseWritesOutlastTheSilence`.
