# Room for short jobs, and one rule for overload

## The problem

Every pool was fair among users, and blind to how long each would keep its part. "Hold no more than you leave free" keeps room for a newcomer against a few heavy users, but forty users with one slow job each fill any pool.
[Four bugs](bugs/short-jobs-behind-long-ones.md) had that cause. And on 200 machines twice the peak got only 72% of the peak answered, and 951 of 6,061 jobs paid and got 503.

## The rule

Work is *short* up to an estimate of 250 ms on one core, *medium* up to 3 s, and *long* beyond. Medium work may fill only a part of a pool, and long work a part of that. Each part is a fair pool with its own line, and work takes the innermost first.
So a long job that waits is in no short job's line. Once it has its part, it waits only for shorter work, so it can't starve either.

| Pool | Short | Medium | Long |
|---|---|---|---|
| A node's window | All | Three quarters | Half |
| Results, patients and scans for other nodes | All | Seven eighths | Three quarters |
| Jobs that have waited | Six more places than before | Three more | As before |
| Planners, by the time that they have had | Three more, for 20 ms | | As before |
| The cluster's window | All | Two thirds | A third |

An amount that is too large for its length's room queues as long work, unless it is free at once.

## Why this tells nothing of the rows

1. A job's length follows from its plan, its jitter, the dataset's size class and the number of nodes. The class is stated or noisy, and the rest is public.
2. A holder grades a scan's memory by the estimate that already gave the scan its place in the cores' queue. That follows from public numbers and noisy shapes.
3. Nothing is graded by how long a scan has really taken. Every place is still given back when the answer is computed, after all delays.
4. A plain scan takes a place in the cluster's window by the same estimate, so [that window's argument](cluster-window.md#why-this-is-safe) holds for it too. Its end was already paid for as if everybody saw it.

No charge, seed or answer depends on a length. A wrong one changes only who waits.
