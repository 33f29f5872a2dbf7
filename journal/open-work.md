# Open work in 0.7.0

This release only fixes bugs. [The README](../README.md#known-issues) lists the open bugs that have a test, [the changelog](../CHANGELOG.md) what users will notice, and [bugs](bugs) each fix.
The missed figures and older leads in [the aims of 0.6.0](aims-of-0.6.0.md) still stand, unless this page says otherwise.

## Fixed

Outside testers left 142 scripts that each show a bug of 0.6.0. All 142 said right at 5fd70e6c, in one pass. So did 343 of the 355 scripts of earlier bugs. These did not:

| Scripts | Why |
|---|---|
| `future-day-exists-only-with-its-patient`, `one-undeclared-code-shows-in-a-free-quote`, `stopped-nights-show-one-patients-visit-days`, `modest-job-is-refused-after-one-advance`, `patient-correction-ignored-without-a-stop` | Known issues, as at 0.6.0 |
| `typo-without-note`, `retirement-lets-a-year-lack-open-spans`, `spans-bar-restore-after-retirement`, `restore-needs-whole-ledger-in-memory` | They can't run, as at 0.6.0. The first three are refused in their set-up. |
| `update-during-upgrade-ends-old-nodes` | It mixes this release with 0.5.0. |
| `small-append-to-large-days-times-out` | At a load of 300 its last count had no answer in time. Alone it said right. |
| `old-days-stay-locked-past-the-horizon` | At a load of 300 it stopped at 70.9% unlocked, as it did once before. That was not traced. It then said right twice. |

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

| Losses, caps, leaks and wrong answers | Why it is open |
|---|---|
| **Dozens of Booleans for one text** give fits whose intervals miss up to a third of the time. The text itself misses in 6% to 13%. | [Narrowed twice](bugs/first-of-many-levels.md#what-is-left). The last bound was chosen, not derived, and a node seemed to need three times the cost that the tests do. **No tester has tried it.** |
| An outer window, or a sum after a join, lacks a hidden group of empty values. | [Mended for plain sums](bugs/outer-sum-lacks-a-hidden-group.md). The rest is **left to try.** |
| A stored score is trusted as `log_odds`; percentiles that 0.6.0 gave with no noise can be reused. | [Narrowed](bugs/bounded-score-is-trusted-again.md), [twice](bugs/answer-that-lost-digits-is-reused.md). |
| A table of patients that is handed over can go to another source. | [It needs a new field](bugs/table-goes-to-another-source.md). The manual's steps avoid it. |
| One patient's rows stop or hold a load. | [Narrowed](holding-one-patient.md). The whole design was argued to give wrong counts with no note, and **was not built.** |
| Overruns and the time of loads; set bits and shapes | [No reserve can pay](paying-for-overruns.md), by calculation. Overruns are rarer. The last two were not tried. |
| A token times its trial. | [Narrowed](bugs/token-times-its-trial.md). Replying before the trial needs a new stored state, and is **left to try.** |
| An `id` that another patient has elsewhere; keys that differ in case | [A note](bugs/id-of-another-patient-has-no-note.md), and [an argument](bugs/keys-that-differ-in-case.md). The numbers still differ from PostgreSQL's. |
| Float ties, ends beyond `max`, and some empty groups in outer means | [Proofs, and a trial](what-the-planner-assumes.md#what-stays-wrong). Tables of 32 digits were only priced. |
| A vault that goes back can lose a veto, and pass a cap, if the holder is down too. | **New in this release.** [Narrowed](bugs/faults-of-vetoes.md). Rolling a vault back is outside the promises. |
| Clones on a full vault can spoil a snapshot. | **New in this release.** [Narrowed](resuming-uploads.md#why-that-is-safe). Closing it would leave a vault that 0.6.0 filled full. |
| Files that are byte for byte a sound one's; an untold sender; overlapping spans; a week of float dates | [Narrowed, or argued](stating-what-files-are-like.md) |
| A merge's rows beyond one patient's limits; two IDs of one person; IDs that 0.6.0 merged | [Argued to be forced](one-history.md) |
| A restore from two stores; decay in the vault; an erased row that a proxy holds; all that needs no vault | Narrowed, or [proven](what-a-rollback-must-cost.md) |

**Stops and waits with no fix tried:** a commit's memory is not admitted, stored counters of slices, half a folder, a hung listing at the start, a century of slabs on a small node, open-ended ranges that need every shard, and a rebuilt shard that waits for another (new, with vetoes). [Other waits are argued](waits-that-stay.md).
250,000 waiting jobs drained in about 290 s in one run on four busy cores, which is too near five minutes to call mended.

Also open, each with a test: [a paid job can get 503 in a burst](bugs/paid-job-gets-503.md), and [two requests for one ID can both get 409](bugs/two-requests-both-get-409.md).

**With no test that is expected to fail:** the limits that only the manual states, such as those of an allowance, of an audit and of versioned buckets; a slow listing delays the notice of a lost file beyond 30 s, which **narrows a promise;** with vault calls of 4 s and a shard down, a node takes only about 30 self-chosen IDs a minute, where 0.6.0 had no such limit.
A second reader found no sign that two older bugs were mended: a program that takes 4 s to compile, and intervals near the cost at which a term becomes NULL.

**Not one rule:** a question has [more than one identity](one-identity.md), and the time zone is [applied to tokens](a-connections-meaning.md). Both were argued, and neither was built. 43 types have over 100 methods with those that they embed, up to 233. Release 0.6.0 had 38, up to 207. A test now lets none grow.

**Leads:** with 20 holders vetoing over slow links, holds took 43 s on starved cores; one list showed an ID twice; a voided draw may end an earlier answer's reuse; the catalog's hash covers only IDs; a full vault with an allowance skips a listing that would show a rival ID; a backdated `catalog_version`; `keys` damaged in all three stores; `ration usage` omits lost users; two vouched nodes froze when the third returned; `cluster remove` timed out once beside loads; three stores assume clocks within an hour; on 1 GiB, a `map` of 70,000 entries fills the room for schemas in 13 updates; voiding many charges may be quadratic; `likelyRows` is too high under `protect: day`.

**Speed.** [The manual](../docs/performance.md) has the figures. Against 0.6.0 the cohort mix gains 15% on four cores and [24% on 50 machines](the-target-in-0.7.0.md#after-the-last-fixes). The standard mix is level, and **a tenth slower just after a load,** which was not traced.
Of the peers, DuckDB is beaten 4.4 times where the aims are 4.5 and 5, and [this table](where-the-time-goes.md#release-070) has what stands in the way. These were missed:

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
| Texts of many levels | Their ratios are NULL where noise hides the first level: with 30 levels, all at the usual cost and over half at ten times that. An effect is then two to three times as wide. |
| Outer sums | With no `IS NOT NULL` on their keys, 1.5 times as wide for one key and 7.6 for five |
| Competing events | With yearly steps and many of them, the log-rank test has little power. |
| Uneven vaults | After a slow spell, a silent vault stalls jobs on an allowance for 14 s, not 6. |
| Room for short jobs | Long jobs get half of a node's window, and a lone burst drains 15% slower. |

## What the latest testers found

Eighteen earlier testers found 69 bugs. The latest found these:

| Part | Found | Now |
|---|---|---|
| A record against the promises | No loss, wrong answer or passed cap in 13,808 answers. A list omitted a paid job. | Mended |
| The operator's tools | A stalled listing delayed the vault's checks. Upgrades under load, six releases' data and each way to install held. | Mended |
| The core | Four broken time limits over hung disks and slow or full vaults | Mended |
| The clients | Four wrong answers | Two mended, one narrowed, one open |
| The console, drivers and statistics | Five, of which **four were wrong statistics in plain use** | Mended, but for Booleans |
| Those fixes of queries | Three: a cost, and two fixes that were too narrow | Narrowed |
| Those fixes of the ledger | **Six new bugs,** of which two let an ID pay twice under an allowance | Five mended, and one is a cost |
| The last record, at 5fd70e6c, and those last fixes | No broken rule in 7,594 answers. One more way for an ID to pay twice under an allowance, and too few self-chosen IDs over a slow vault. | The first is mended, and the second narrowed. |

**Each new tester of the statistics has found wrong intervals,** so more are likely.

**No tester has tried** the last fixes of fits and outer sums, eight tries of a slow vault, the allowance of rare builds, the status of refused deletions, or ATLAS imports and R's views under faults. The hash of the catalog's history, the clock of projects, the salvage of a forked copy and stalled listings were only read.

## Tests that were changed

Second readers [restored or confirmed the weakened tests](strict-tests.md). These are still **weaker:**

- Without `-all`, `test/limits` misses a `node_failure` that only a flood causes. The console's test no longer has an answer that is `finishing` and then abandoned.
- Only long rounds of `test/together` demand three copies of every file. The model of spans runs 16 of 150 steps.
- The suite skips scripts that are marked `large`. Those are the only tests of a check's timeout, and of an intent over a very slow or silent vault.
- The simulation did not catch a planted mistake in intents, which only their model does.
- Nobody has read most of the adapted scripts of earlier releases, or the splits of types in 0.6.0.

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
| The same, stopped before its races and planted bugs had ended | `TestAJobAcrossShardsRunsOverAVaultWhoseWritesTakeTwelveSeconds` | [A new bug](bugs/faults-of-intents.md#a-slow-vault-kept-two-shards-writing). Mended. |
| e5bbedae, on another machine, after it had passed here | `TestLateDisksYieldToARestartedCatalogWhichRepeatsTheirRevocation` | [A race lost a revocation](bugs/forked-copy-is-salvaged-against-itself.md). Mended. |
| The same | `TestEveryStoreKeepsTheContract` | [MinIO closes a connection after a 412](bugs/write-fails-after-a-lost-swap.md). Mended. |
