# A vault that was slow by turns starved jobs across many shards

**Found by** a tester of the core.

**How it showed.** Every call succeeded, in 0.5 to 4.5 s. None of five jobs across 26 shards was answered in five minutes. With every call at 4.5 s they took 30 to 70 s.

**Cause.** Three places judged the vault as if its calls were even, and a job needs all its shards out of an outage at once.

| Place | What it did |
|---|---|
| A shard's leader | Took a call of over twice the last one for an outage. |
| A write's timeout | Was twice the last write, so a quick one cut the next slow one off. |
| A node's check | Had four seconds. Nodes took turns to fail it, and handed their shards to each other 62 times in a hundred seconds. |

**Fix.** All three go by `shipping.SlowCall`, the longest recent call, which fades by an eighth with each later one. The five jobs then took 99 to 139 s. On 12 shards with calls of 0.2 to 6 s, which had starved twice, they took 49 to 94 s in two runs.

**Wrong guess.** The tester and I first blamed only the leader. Mending that cut the simulation's waits from about 26 s to 14, and real nodes starved as before. The simulation has neither timeouts nor checks. The nodes' logs showed those two.

**A new bug.** The fix first also timed votes by the slowest recent call. A tester of it then saw a hold last 58 s over a prompt vault that had stalled just before. Votes go by the last call again.

**Cost.** For some calls after a slow one, a vault that hangs is noticed later: by a node's check after up to 15 s, and not 4. With an allowance, a tester saw jobs stall for 14 s, and not 6. Meanwhile more jobs can be charged, and wait with `finishing`. Nothing leaves unshipped.

**Tests.** `TestAnUnevenVaultIsSlowThoughItsLastCallWasQuick` and `TestAQuickWriteDoesNotCutTheNextSlowOneShort`. Only `unevenly-slow-vault-starves-jobs-across-shards.py` covers the check, and the suite runs it only with `-large`.
