# Open work in 0.7.0

This release only fixes bugs, and is not finished. [The README](../README.md#known-issues) lists the open bugs that have a test, [the changelog](../CHANGELOG.md) what users will notice, and [bugs](bugs) each fix.
The missed figures and older leads in [the aims of 0.6.0](aims-of-0.6.0.md) still stand, unless this page says otherwise.

## Fixed

Outside testers left 142 scripts that each show a bug of 0.6.0. All 142 said right at 27db6fd4, in one pass. So did 344 of the 355 scripts of earlier bugs.
Nine of the others say what they said at 0.6.0. `old-days-stay-locked-past-the-horizon` missed steps on the overloaded machine, and then said right twice. `update-during-upgrade-ends-old-nodes` **can no longer run,** since it mixes this release with 0.5.0.

| Kind | Where its rule is kept |
|---|---|
| Stores, held loads, rollbacks | [Growth](growing-a-vault.md), [rewritten loads](rewriting-held-loads.md), [salvage](salvage-with-a-vault.md), [booting](booting-in-an-outage.md), [users' numbers](users-numbers.md) |
| Folders, patients | [Years of spans](years-of-spans.md), [one history](one-history.md), [paid totals](paid-totals.md) |
| Statistics, SQL, connections | [Measured intervals](measured-intervals.md), [the planner's assumptions](what-the-planner-assumes.md), [empty values](groups-of-empty-values.md), [path and zone](a-connections-meaning.md) |
| Memory, queues, age | [Largest inputs](largest-inputs.md), [room for short jobs](room-for-short-jobs.md), [uploads](resuming-uploads.md), [a year of jobs](long-history.md) |
| Waits and IDs, **only with a vault** | [Vetoes](vetoes.md) end a silent home's holds, [stand-ins](stand-ins-for-rows.md) fetch absent rows, and [intents](intents.md) keep one job for an ID. |
| Vocabulary, waiting, charges, audit, access, the console | Mended one by one |

The code for running beside 0.5.0 is deleted, and a new node that meets nodes of 0.5.0 ends them. The fault tests end with both verifiers, except those of `test/restore` that start their own cluster or leave it stopped or broken.

## Open

**Before the release:** save this release's data for the upgrade tests, run [the check from outside](outside-check-of-0.7.0.md) again, make the manual's pages agree, and time the fixes on many machines.
On four cores the cohort mix gave 191, 185 and 193 jobs a second at 86ab085a, against 160, 150 and 165 for 0.6.0, in turn. Its median wait was 52 ms against 48, and no checked answer was wrong. Nothing else was timed again.

| Losses, caps, leaks and wrong answers | Why it is open |
|---|---|
| One patient's rows stop or hold a load. | [Narrowed](holding-one-patient.md). The whole design was argued to give wrong counts with no note, and **was not built.** |
| Overruns and the time of loads; set bits and shapes | [No reserve can pay](paying-for-overruns.md), by calculation. Overruns are rarer. The last two were not tried. |
| A token times its trial. | [Narrowed](bugs/token-times-its-trial.md). Replying before the trial is **left to try.** |
| An `id` that another patient has elsewhere; keys that differ in case | [A note](bugs/id-of-another-patient-has-no-note.md), and [an argument](bugs/keys-that-differ-in-case.md). The numbers still differ from PostgreSQL's. |
| Float ties, ends beyond `max`, and some empty groups in outer means | [Proofs, and a trial](what-the-planner-assumes.md#what-stays-wrong). Tables of 32 digits were only priced. |
| A vault that goes back can lose a veto, and pass a cap, if the holder is down too. | **New in this release.** [Narrowed](bugs/faults-of-vetoes.md). Rolling a vault back is outside the promises. |
| Clones on a full vault can spoil a snapshot. | **New in this release.** [Narrowed](resuming-uploads.md#why-that-is-safe). Closing it would leave a vault that 0.6.0 filled full. |
| Files that are byte for byte a sound one's; an untold sender; overlapping spans; a week of float dates | [Narrowed, or argued](stating-what-files-are-like.md) |
| A merge's rows beyond one patient's limits; two IDs of one person; IDs that 0.6.0 merged | [Argued to be forced](one-history.md) |
| A restore from two stores; decay in the vault; an erased row that a proxy holds; all that needs no vault | Narrowed, or [proven](what-a-rollback-must-cost.md) |

**Stops and waits with no fix tried:** a commit's memory is not admitted, stored counters of slices, half a folder, a hung listing at the start, a century of slabs on a small node, open-ended ranges that need every shard, and a rebuilt shard that waits for another (new, with vetoes). [Other waits are argued](waits-that-stay.md).
250,000 waiting jobs drained in about 290 s in one run on four busy cores, which is too near five minutes to call mended.

**With no test or README line:** a job that is waiting when a second sender first loads counts a shared key twice; 0.6.0's noiseless answers with lost digits can be reused; a hold older than its home's summary waits; the console takes `finishing` for answered, which a veto can undo; the catalog's log is replayed at each start; in a burst, 11 of 299 jobs paid and got 503, though each retry got its answer.

**Not one rule:** a question has [more than one identity](one-identity.md), and the time zone is [applied to tokens](a-connections-meaning.md). Both were argued, and neither was built. 43 types have over 100 methods with those that they embed, up to 233. Release 0.6.0 had 38, up to 207. A test now lets none grow.

**Leads:** steady traffic over a vault with writes of 12 s may starve jobs across shards; a backdated `catalog_version`; `keys` damaged in all three stores; `ration usage` omits lost users; two vouched nodes froze when the third returned; `cluster remove` timed out once beside loads; three stores assume clocks within an hour; on 1 GiB, a `map` of 70,000 entries fills the room for schemas in 13 updates; voiding many charges may be quadratic; `likelyRows` is too high under `protect: day`.

**Speed.** [The manual](../docs/performance.md) has the figures, and [this table](where-the-time-goes.md#release-070) what stands in the way. These were missed:

| Figure | At 90b61994 | Wanted |
|---|---|---|
| With 40 shards: the peak over 0.6.0's; the median; a zone's return | 1.33; 207 to 255 ms; 2.8 s. One shard meets all three. | 1.5; 200 ms; 2 s |
| Answers after a power cut, which [an untested patch](trials/young-nodes-ask-only-keepers.patch) may shorten | 11 s, and a minute for cohorts | 5 s |
| The slowest job beside a night's loads | 2.2 to 2.5 s | 2 s |

## What fixes cost

| Fix | Cost |
|---|---|
| Measured intervals | Against no noise, curves are 1.6 times as wide (1.3 before), and effects and fits 1.3 to 1.4 (1.1 to 1.25). A cap buys 25 studies (28 before), or by calculation about 13 at the old widths. A given `log_odds` no longer halves an effect's cost. |
| **Intents** | With several shards and a vault, a self-chosen ID gets 71% to 85% of a bound ID's peak with 4 shards, and **28% to 41% with 12 to 40.** A lone job takes 1.5 to 2.6 times as long. **`ration bench` now binds its IDs, as the clients do, so it does not show this.** |
| Groups of empty values | Without `nullable`, a wide count of patients [pays for one more group](groups-of-empty-values.md#what-it-costs), and 0.6.0's grouped answers are paid for again. |
| A key with several senders | Counting or grouping by it alone is refused until the schema says `global: true`. |
| Vetoes | Up to 1% more bytes to the vault. A replacing load can wait for one more write. |
| Largest inputs | Under 4 GiB, large plans run one at a time, and uploads and schemas have a share of memory. |
| Tokens' loads | They take 0.75 s, not 0.5, and all are held after five unsettled stops. |
| The vault decides | Rebooted groups serve nothing in its outage. Each binding command waits for one more write. Stores are `behind` for some seconds after a crash. |
| Erasures suspend paid totals | Jobs pay until a steward chooses. |
| Trying a folder first; checksums of vocabularies; the delay in lanes | 10% of a first OMOP load; 4% of planning a concept set; 4% of a node's time |
| Room for short jobs | Long jobs get half of a node's window, and a lone burst drains 15% slower. |

## What the latest testers found

Ten earlier testers found 36 bugs. The latest eight found 33:

| Part | Found | Now |
|---|---|---|
| A record against the promises | A wrong clock ended a project. | Mended |
| The clients | Ten, of which four were wrong counts after merges, named feeds or shared IDs | Mended, but one has only a note |
| The operator's tools | A stale alarm, and a stall of 36 s | Mended |
| Vetoes | **Five new bugs,** one a passed cap | Four mended or narrowed |
| Intents and loads | Six, **three of them new:** a wrong count, held nights and refused jobs | Five mended |
| The planner's fixes | Four, one **a new wrong effect** | Mended, but for rare impossible groups |
| The vault's fixes | Four, of which none lost data | Mended |
| Largest inputs, and the fixes of vetoes | A new cut of slow replies | Mended |

**No tester has tried** the fixes in the last five rows, [the hash of the catalog's history](bugs/fork-hides-behind-a-repeated-change.md), the clock of projects, stored allowances of builds, or R's views. Room for merges, sluggish disks, salvage with fees and five small fixes of the vault were only read.

## Tests that were changed

A second reader [restored or confirmed the weakened tests](strict-tests.md), and read all changes up to f053f2ad. These are still **weaker:**

- `test/limits` ignores `node_failure` unless it is given `-all`. One bound on Poisson's widths is 0.78, not 0.8.
- Only long rounds of `test/together` demand three copies of every file. The model of spans runs 16 of 150 steps, and the suite skips scripts that are marked `large`.
- The simulation did not catch a planted mistake in intents, which only their model does.
- Nobody has read most of the adapted scripts of earlier releases, or most changes to tests after f053f2ad.

## Failures of the whole suite

| Commit | What failed | Cause |
|---|---|---|
| 4c2c7dda, stopped unfinished at a load of up to 490 | `TestUpkeepSeeds`, fused products in the statistics, the README's study, the list of known bugs, and a test of strays | Changes that had not run those tests. Each is mended. |
| The same | Nine tests of outages, restores, the console and PostgreSQL | Starved nodes, as inferred. All passed at d4b3bbb9. |
| 802cca0a, `test/together` alone | A planted half of a folder went unnoticed. | It was planted in a cancellation's reply. It now goes in an answer, which the second reader confirmed. |
| 0912f29d, stopped | Three tests of outages found no free ports. | The run had been given only three blocks of ports by mistake. |
| d4b3bbb9, the first whole run, 27 minutes beside other work | `TestJobsThatTheirAnalystsMayNoLongerSendAreNoDemand` | Its analysts all sent one question, which now buys nothing. Each now asks about another value. |
| 857e385e, stopped after its packages | `TestUpOnABackupSaysThatItNeedsARestore` | [A fix's new refusal hid `needs_restore`](bugs/fenced-catalog-hides-the-restore.md) in some runs. Mended. |
| b4681058 | `test/together`, seed 397575: 477 patients for 471 | The answer was right. [A failed merge now still erases](bugs/refused-pairs-erase-nobody.md), and the checker applied its six pairs at that erasure too. It now goes by the export's kind, and still demands the merge. |
| 6ba770c1, on another machine | Something in the packages | **Unknown,** since only the output's end was kept. It passed here. The end now repeats each failure, and the next two chance failures would both fit. |
| 58ecb389 | `test/together`: members refused | [Its workload outgrew their project](bugs/members-ask-beyond-their-project.md). A second reader confirmed the fix. |
| The same | `TestAJobIsRefusedOnceItMayQueueNoLonger`, `TestTheNewestDaysOfALargeDatasetNeedAFewCalls` | Two new bugs: a wait for a lull ignored its deadline, and copies of the newest days were dispatched. Both are mended. |
| 08369e64 | `TestWithNoAllowanceARestoreUndoesNothingThatWasSaidInAnOutage` | [A hand-back in the outage](bugs/hand-back-in-an-outage-hides-balances.md). Mended. |
| 2316e6fd, at a load of up to 630 | `TestVetoSeeds`, and a script of vetoes | Users' new numbers made a void charge break the chain. Mended. |
| The same | Three tests of upgrades | Their old question is grouped, and such answers are no longer reused. They now show reuse by other questions. |
| The same | `TestTheGroupsOfANewerTokenOutlastARollback` | [An old bug hid a fork of the catalog](bugs/fork-hides-behind-a-repeated-change.md), as inferred. Mended. |
| The same | `test/together`, seed 885160: the cluster did not recover | **Not traced.** Its logs show only slow nodes and a slow vault. That round passed in the next run. |
| f053f2ad | `TestSilentConnectionsMakeWayAndAreClosed` | Its small node now refuses an upload of 200 MiB at once. It now expects that, and then sends the most that the node takes. |
| The same | `test/together`: a missing file in its harness | Another cluster's node had deleted a mark that the harness was about to delete. Mended. |
| The same | `hold-outlasts-30-seconds-with-a-vault` could not run. | Since intents, its jobs' IDs were claimed first, and its leader stepped down before any hold. It now binds them. |
| 86ab085a | `bench/peer-postgres` | Outside scripts that ran beside it had taken its port. |
| The same, stopped before its races and planted bugs had ended | `TestAJobAcrossShardsRunsOverAVaultWhoseWritesTakeTwelveSeconds` | [A new bug](bugs/faults-of-intents.md#a-slow-vault-kept-two-shards-writing). Mended, and no tester has tried that. |
