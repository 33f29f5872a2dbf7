# Leads about the ledger

A reader of the journal listed these as suspected faults of 0.4.0.

| Lead | Verdict | What was run or read |
|---|---|---|
| A slow claim of an ID keeps holds for 45 seconds. | [Mended before](bugs/slow-claim-of-an-id-keeps-holds.md). | `releaseSlowAttempts`, and its test passes. |
| Holds stayed in doubt for 40 seconds in one run of the growth test. | Not reproduced. The machine had a load of 400 on 16 cores, and the record is gone. The slow claim above is one way to get there. | Read `slowattempt.go` and `recovery.go`: a sound home ends a hold within 29 seconds. Nothing was run under such a load. |
| A shard forgets retired days at a restart, since it stores a load only while some day has its version. | Refuted. | Read. An erasure and a load of patients cover only `OpenDays`, a reclaim refuses retired days, and a later retirement covers the earlier one. A loss marks retired days, and then repeats the retirement. |
| An ID that 0.4.0 answered twice changes its answer after restores. | One cause is [fixed](bugs/twice-answered-id-switches.md). The run that showed it was not repeated. | Read `askEveryHome`. |
| During an upgrade, a waiting job that needs the new release keeps others out. | [Fixed](bugs/job-that-awaits-the-upgrade-keeps-others-out.md). | An upgrade of four nodes from 0.4.0 |
| A shut-out analyst's request waits in a stalled node until the rule is lifted, and is then charged. | No fault. It is checked when it is decided, and a request that the network delays does the same. Cancelling the ID prevents it. | Read `leader.cancel`. `TestNoRouteUndoesAnythingIfItsRequestsArriveLate` delivers a job after its cancellation. |
| Each analyst may always queue 100 jobs at each shard, whatever the memory. | True, and no crash was shown. A waiting job takes about 2 KiB, so on 16 shards it takes some 300 analysts with full queues to use 1 GiB. | Read `mayQueueNoMore`, with [the earlier measurement](bugs/waiting-jobs-pass-memory.md). |
| A log with over one damaged bit, and one more lost disk, freeze a shard of three. | True, and the known issue of lost disks: that log may have had [the only copy of a charge](what-no-node-can-know.md). A restart now [keeps the survivor's jobs](bugs/restart-deletes-surviving-jobs.md). | Read |
| With no vault, a catalog that loses most disks is dead for good. | True. The nodes' copies may lack a confirmed revocation, erasure or load, by the argument for a shard. It can now be [restarted for all but loads](restarting-the-catalog.md). | `lost-disks-bar-new-days.py` |
| The catalog's log is replayed at each start, and an export holds all its records in memory. | True, and no crash was shown. It grows by [about 250 bytes a load](thinning-the-catalog.md#what-is-not-solved). Many updates of a large schema were not tried. | Read `Catalog.Changes`. |
| After a rollback, a file is found on a node that then deletes it, a trial counts lost rows, or a repeated update follows a load. | Not tried. Each now needs [a rollback that hides its lost time](lost-time.md#what-is-left), whose known issue says that loads can be undone. | Read [the three accounts](regaining-loads.md). |
| Nobody is warned of a silent node if a handshake with it times out during a stall. | True, and harmless. Each node that uses it finds it silent after 0.5 seconds, where a warning would make that 0.15. | Read `followSilence`. |
| After `restart-shard`, a job on shared tables got `no_majority` from a sound shard. | [Fixed](bugs/stale-free-answer-says-no-majority.md). The cause is by reading, and the run was not repeated. | `TestAnAnswerFromBeforeARestoreIsWorkedOutAgain` |
| A node that goes back to 0.4.0, and is upgraded again, counts as booted. | True, and left: it only waits, and only beside a dead peer. Release 0.4.0 rewrites the mark and not its stamp or the pulse, which is how a restored copy looks. | Seen twice by a tester. Read `Keep` in both releases. |
| A resumed snapshot whose process is killed while it waits for `SIGCONT` passes for a restart. | Fixed. The process first makes its stored pulse too old. | `TestAProcessThatDiesWhileItAwaitsItsSignalLeavesItsAbsenceToTheNext` |
| During an upgrade, `restart-shard` through a node of 0.4.0 forgets the survivor's jobs. | True. That node founds the epoch by itself, with [its own bug](bugs/restart-deletes-surviving-jobs.md). The upgrade steps say so. | Seen by a tester |
| The verifiers pass over a forgotten purchase that is bought again. | [Fixed](bugs/verifiers-trusted-too-much.md). | `TestAWriteOffMustPayForAForgottenPurchaseThatWasBoughtAgain` |
| In bursts above the peak rate, 182 of 64,000 jobs got no reply, and 209 got 429. | Not tried, since it needs a machine to itself. | |

## Stored counters of slices

Counters that are over a node's bound could be shrunk only by a fold. A verifier must know of each fold, and learns of them from the catalog's loads and the restores. A fold that a shard made by itself would give totals that no verifier can work out.
Holds name their counters by a version of the catalog too. So it needs a new change in the catalog that gives days a version without rows, and that every reader of loads passes over.

The change that heals a fork is such a one, so it was tried in the leader's scripted cluster, on a day where 100 values had each spent 60% of the cap. The counters fell from 66,000 bytes to none.
But a job on a fresh value, which ran without the fold, was then refused for good: a fold counts the fullest value's spend against all. That can't be undone, and more memory can be bought, so no node does it unasked.
No fold is free either. If two states of the counters become one, some job fits only one of them, and must then be refused.
