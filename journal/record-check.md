# A record of clients' requests, checked against the promises

A trial that was separate from the fixes ran a checker that shares no code with Ration, on `4ea9e53`, `09fdc10` and `a6b216c`. It records what clients send
and get back while nodes are killed, paused, cut off, rolled back and upgraded, on one busy machine. There were 53 runs, with 233,648 jobs and 594 faults.
Counting the limits that the manual states as failures, 34 passed.

| What failed | Verdict |
|---|---|
| A cap was spent twice, in the one run that rolls a machine back while its peer is away | Broken, and [known](bugs/rollback-spends-cap-twice.md) |
| One ID named two requests while its index was away | Broken, and [known](bugs/id-names-two-requests.md). One such request led to [a new bug](bugs/stale-claim-lets-id-pay-twice.md). |
| A hold outlasted 30 seconds while its home had no majority | Broken, and [known](bugs/hold-outlasts-30-seconds.md) |
| A job that fitted did not run while no copy of a day was in reach | Broken, and [known](bugs/job-waits-for-absent-day.md) |
| A question was paid for again while nodes were down | In the cases that were traced, no copy of its answer could be read. Most were not traced. |
| An answer was lost when no disk had room for it and the catalog was then rolled back | Broken. No second answer was drawn, and the status named the job. |
| A request that lost to another under its ID, beside a `DELETE`, got 410 in place of 409 | Broken once, and not charged. [Mended](bugs/id-names-two-requests.md) since. |
| A node that still ran 0.1.0 showed an old policy in mid-upgrade | That release's fault |
| The audit failed on a file with no answer about the dataset, or a load lacked `--allow-fewer` | The checker's fault: both are now refused on purpose |

In every other run no cap was passed, spend equalled the answers, and no retry had other bytes.

**Not checked:** wrong clocks, a fault of over five minutes with a node being replaced, relays, power cuts that drop unsynced writes, and the fixes after `a6b216c`.

## A later check

A second trial recorded two runs on `9a10645`, on clusters of 16 shards, with 7,945 IDs, 47,485 requests and 53 faults. Three runs just before, on `3e24123`,
had 25,763 IDs and 110 faults. The faults were kills of one or all nodes, pauses, partitions, and one-way and slow links, and analysts' queues were kept full. The checker caught two errors that were planted in a record.

| Promise | Verdict |
|---|---|
| No cap is passed, and the audit agrees | Held |
| All or nothing, and paid once | Held. No hold was left at the end, but the 30 seconds were not checked. |
| No answer before its charge | Held under kills |
| A retry is identical and free | Held. A removal could then still [lose answers](bugs/remove-takes-twice-late-disks.md), which these runs did not try. |
| A minority grants nothing, and says why | Held |
| Final states, patience, values across loads, reuse | Held |
| One ID names one request | Broken for 3 IDs on `3e24123`, all during a partition, as is [known](bugs/id-names-two-requests.md) |
| A job that fits runs within five minutes | Partly checked: none with 10 seconds of patience or more expired |
| Fairness, noise, privacy, scale, wrong clocks, relays | Not checked |

Power cuts that drop unsynced writes were tried on earlier commits, between `30c3a0d` and `0fc00f0`, by the trial of disks and upgrades: seven runs on loop devices, with 37,160 jobs, and none failed.

## A third check

A third trial recorded seven runs on `ec3ec8e`, with two checkers: 90,094 jobs, 307,115 requests and 163 faults. The faults were kills, pauses, stops, slow and damaged disks, and partitions.
The load had six datasets, four policies, long requests and 8,416 jobs that waited. Two small changes of that commit, to a header's sign and to a missing file of answers, were undone afterwards.

| Promise | Verdict |
|---|---|
| No cap is passed; all or nothing, and paid once; no answer before its charge; a retry is identical and free | Held |
| A minority grants nothing; final states, offers and quotes; both verifiers on 20 exports | Held |
| A job that fits runs within five minutes | Broken in a case beside those runs, [behind a slow shard](bugs/granted-queue-behind-slow-shard.md) |
| A waiting job is told why | Broken [in the list of jobs](bugs/list-keeps-budget-reason-without-data.md) |
| An answer is on a majority of its keepers | Broken [if a file is deleted under a node](bugs/deleted-answers-file-still-written.md) |
| Reuse | Four jobs paid again during partitions, in earlier runs. That fits the limit on unreadable answers, and was not traced. |
| Intervals, privacy, forgeries, rollbacks, founding, upgrades, power cuts | Not checked in these runs |

The outside checker, with `-strict`, ran 54 scenarios on `e617eaf`, and 24 failed. They were put down to its own outdated rules, known issues, the manual's limits and nodes that still ran 0.1.0. For four scenarios that rests on reading alone.

The three bugs in that table have since been fixed.

## The last check

A fourth trial wrote a new checker, and recorded 23 runs on `1e7ba9c`: about 132,000 jobs and 360 faults, on 1 to 25 nodes and 1 to 12 shards. It noticed all nine ways in which a record was spoilt on purpose.
Another ran it on `64cadbc`, with 8,569 jobs, 32,045 requests and 37 faults. The faults were kills, pauses, cuts, slow links, and power cuts that drop unsynced writes, and in the first runs also empty, old, hung and full disks.

| Promise | Verdict |
|---|---|
| No cap is passed, and the audit agrees; all or nothing; paid once; a retry is identical and free | Held |
| A minority grants nothing; final states, exact counts across loads, limits, revocations, lists | Held |
| Reuse, and patience | Held, but the checker excuses a second payment or an early end near a fault. [One job in 700 expired](bugs/load-expires-impatient-reuser.md) in a case beside those runs, which is fixed. |
| One ID names one request | Broken during a partition, as is [known](bugs/id-names-two-requests.md) |
| A hold ends in 30 seconds, and a job that fits runs in five minutes | Checked only at the end of each run, where they held. The second is broken [on very slow links](bugs/slow-links-elect-no-leader.md). |
| Fair order, clocks, the end of a token, rollbacks, relays under load | Not checked |
