# Load alone toppled leaders, and was reported as a lost majority

**Found by:** The outside checks of release 0.2.0.

**How it showed:** A burst of wide jobs, a long queue that was unlocked, or slow writes of answers gave elections and `no_majority` with no fault.

**Cause:** Nothing bounded the work that reached a leader's loop, and every node was given every charged job.

**Fix:** Each node has one [window](../window.md), and charged jobs are [leased](../leases.md) as nodes have room. The fix is part of [the work that was
kept](../unreleased-work.md).

**Test:** `TestAWindowLetsAJobInOnlyWhenAnotherEnds`, `TestALongQueueIsChargedAtOnceAndHandedOutAsNodesHaveRoom`,
`TestWithAVaultSlowWritesOfAnswersKeepNoJobOut`.

**On 50 nodes** with 40 shards of 5, on 12 cores of an idle machine: `NODES=50 SHARDS=40 REPLICAS=5 CORES=0-11 ROWS=2000000 SEED=1 bench/crowded burst`, three runs each, in turn.

| | Shards with elections | The burst's jobs that got 503 | A steady analyst's | Their p99 with no burst, ms |
|---|---|---|---|---|
| 0.2.0 | 40; 40; 40 | 46%; 34%; 41% | 59%; 49%; 60% | 13; 13; 14 |
| `ed7f8a4` | 0; 0; 0 | None | None, at a p99 of 5.8; 7.8; 6.0 s | 34; 33; 38 |

**Cost:** The last column. I did not look for its cause.
