# A record of clients' requests, checked against the promises

A tester who wrote none of the fixes ran a checker that shares no code with Ration, on `4ea9e53`, `09fdc10` and `a6b216c`. It records what clients send
and get back while nodes are killed, paused, cut off, rolled back and upgraded, on one busy machine. There were 53 runs, with 233,648 jobs and 594 faults.
Counting the limits that the manual states as failures, 34 passed.

| What failed | Verdict |
|---|---|
| A cap was spent twice, in the one run that rolls a machine back while its peer is away | Broken, and [known](bug-rollback-spends-cap-twice.md) |
| One ID named two requests while its index was away | Broken, and [known](bug-id-names-two-requests.md). One such request led to [a new bug](bug-stale-claim-lets-id-pay-twice.md). |
| A hold outlasted 30 seconds while its home had no majority | Broken, and [known](bug-hold-outlasts-30-seconds.md) |
| A job that fitted did not run while no copy of a day was in reach | Broken, and [known](bug-job-waits-for-absent-day.md) |
| A question was paid for again while nodes were down | In the cases that were traced, no copy of its answer could be read. Most were not traced. |
| An answer was lost when no disk had room for it and the catalog was then rolled back | Broken. No second answer was drawn, and the status named the job. |
| A request that lost to another under its ID, beside a `DELETE`, got 410 in place of 409 | Broken once, and not charged. [Mended](bug-id-names-two-requests.md) since. |
| A node that still ran 0.1.0 showed an old policy in mid-upgrade | That release's fault |
| The audit failed on a file with no answer about the dataset, or a load lacked `--allow-fewer` | The checker's fault: both are now refused on purpose |

In every other run no cap was passed, spend equalled the answers, and no retry had other bytes.

**Not checked:** wrong clocks, a fault of over five minutes with a node being replaced, relays, power cuts that drop unsynced writes, and the fixes after `a6b216c`.
