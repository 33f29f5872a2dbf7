# Open work in 0.7.0

This release only fixes bugs, and is not finished. [The README](../README.md#known-issues) lists the open bugs that have a test, [the changelog](../CHANGELOG.md) what users will notice, and [bugs](bugs) each fix.
The missed figures and older leads in [the aims of 0.6.0](aims-of-0.6.0.md) still stand, unless this page says otherwise.

## Fixed

Outside testers left 142 scripts that each show a bug of 0.6.0. Each has said right since its fix, one as [an adapted copy](#tests-that-were-changed).
**They were last run together at 1e88682b,** before the work on speed, as were the 355 scripts of earlier releases' bugs.

| Kind | Scripts | Where its rule is kept |
|---|---|---|
| Three stores | 11 | [Growth](growing-a-vault.md), and a simulation of labels and copying |
| Held loads, rollbacks, healing | 6, 5, 3 | [Rewritten loads](rewriting-held-loads.md), [salvage](salvage-with-a-vault.md), [booting](booting-in-an-outage.md) |
| Folders | 12 | [Years of spans](years-of-spans.md), and a model of a hospital's nights |
| Patients | 9 | [One history](one-history.md), [paid totals](paid-totals.md) |
| Statistics | 19 | [Measured intervals](measured-intervals.md) |
| SQL, connections | 12, 13 | [The planner's assumptions](what-the-planner-assumes.md), [path and zone](a-connections-meaning.md) |
| Vocabulary, memory, waiting | 8, 7, 10 | Mended one by one |
| Charges, audit, access | 9, 5, 5 | Mended one by one |
| Queues, age | 4, 4 | [Room for short jobs](room-for-short-jobs.md), [uploads](resuming-uploads.md), [catch-ups](narrow-catch-ups.md), [a year of jobs](long-history.md) |

The console's seven faults are mended too, as are about a dozen older known bugs.

## Open

**Speed.** [The manual](../docs/performance.md) has the figures, and [this table](where-the-time-goes.md#release-070) what stands in the way. These are missed:

| Figure | Now | Wanted |
|---|---|---|
| With 40 shards: the peak over 0.6.0's; the median; a zone's return | 1.33; 207 to 255 ms; 2.8 s. One shard meets all three. | 1.5; 200 ms; 2 s |
| Answers after a power cut | 11 s, and a minute for cohorts | 5 s |
| The slowest job beside a night's loads | 2.2 to 2.5 s | 2 s |
| Draining 250,000 waiting jobs; a small node's slabs of 110 years | Minutes each | |

[An untested patch](trials/young-nodes-ask-only-keepers.patch) may shorten the power cut. The standard mix's peak was not timed again, the loss of a vault's store only on a starved machine, and one node's cohort mix only against 6ba770c1.

| Losses, caps, leaks and wrong answers | Why it is open |
|---|---|
| **New in this release:** a leader that can't ship may [sweep a paused leader's snapshot](resuming-uploads.md) | It is the price of serving again from a full vault. It has no test. |
| [Derived slabs drift](bugs/lanes-moved.md) beyond the delay's argument | **Not tried.** No timing shows it. |
| An effect can't see a cheap score's noise | [Half mended](measured-intervals.md) |
| Float ties, NULLs of a column that is not `nullable`, ends beyond `max`, groups that only limits rule out | [Two have a proof, and two a failed trial](what-the-planner-assumes.md#what-stays-wrong). Tables of 32 digits were not built. An outer mean still counts an empty group if its search passes 10 million steps. |
| A key that two sources share | [It now has a note](bugs/key-that-two-sources-share.md), and still differs from PostgreSQL. |
| An outer query's digits | Not tried, and no example is known |
| Files that are byte for byte a sound one's; an untold sender; overlapping spans | [Narrowed, or argued](stating-what-files-are-like.md) |
| A merge's rows beyond one patient's limits; two IDs of one person | [Argued to be forced](one-history.md) |
| A restore from two stores; decay in the vault; an erased row that a proxy holds | Narrowed, or proven. [Drafts on S3](bugs/erased-rows-arrive-late.md#what-is-left-and-the-fix-that-failed) cost too much. |
| With no vault, a lost user's number is reused, and a lost load that cut buckets is only reported | Hashing names is **left to try.** [The rest has proofs](what-a-rollback-must-cost.md). |
| IDs that 0.6.0 merged, in tables of patients | Their rows' origin was never stored. |

**Not tried yet:**

- The leaks through stopped or held loads, overruns and the time of loads; set bits and shapes.
- The protocols that would end three waits through the vault, and the README's other waits and hangs.
- Making the weaker tests of 0.6.0 strict again, running both verifiers after every fault test, and a test of each route's largest input.
- Deleting the code for running beside 0.5.0, and saving this release's data for the upgrade tests.

**Mended by guards, and not yet by one rule:** a question still has more than one identity, the time zone is applied to tokens and not in the binder, and a store's tag can be empty.

**Leads:** a backfill moves a shared table's ages; a cancellation races with its job's arrival; no health check compares lineages; CSV of float dates under `--allow-empty-days`; salvage with fees;
[a merge's pause has no cap](health-under-loads.md), so health can take minutes; `likelyRows` is far too high under `protect: day`; up to 11 of 3,800 jobs at a peak paid and got 503 in earlier builds.

## What fixes cost

| Fix | Cost |
|---|---|
| Measured intervals | Against no noise, curves are 1.6 times as wide (1.3 before), and effects and fits 1.3 to 1.4 (1.1 to 1.25). A cap buys 25 studies (28 before), or by calculation about 13 at the old widths. A Table 1 of 36 numbers and 51 curves take two to three times as long. |
| Every table of a folder is tried first | About 10% more of the nodes' processors for a first OMOP load |
| The vault decides | Rebooted groups serve nothing in its outage. Each binding command waits for one more write. |
| Stores are compared after a crash | They are `behind` for some seconds, and erasures wait for that. |
| Erasures suspend paid totals, and rewrite held loads | Jobs pay until a steward chooses. An unreadable held load stops an erasure until it is dismissed. |
| A checksum for each page of a vocabulary | 4% of planning a new concept set |
| The delay in lanes covers every tier | About 4% of a node's time |
| Room for short jobs | Long jobs get half of a node's window, and a lone burst drains 15% slower. |

## What the latest testers found

Eight earlier testers found 11 bugs of 0.6.0, and 22 around the first fixes. All are mended but the shared key. A merged patient's night is still held, and a flag now accepts it.

Two more had half an hour on the work on speed:

| Part | Found |
|---|---|
| The ledger and the vault | New forms of accounts were written in mid-upgrade, so a node of 0.6.0 showed no spend, and could not go back. Mended. |
| Scans and statistics | [An outer mean counted an empty group](bugs/outer-mean-counts-an-empty-group-of-one-column.md), as in 0.6.0, which is mended. Slabs drift, which is open. About 12,000 answers matched DuckDB. |

**No tester has tried** those two fixes, narrow catch-ups, second copies of swaps, regaining loads beside whole files, the newest fixes of files and merges, faults against dispatchers, spread leaders, or a leader that stays in an outage.
The shorter delays rest on times from one kind of processor. Memory admission and the audit's sums were only read. The first statistics' privacy argument was written after its code.

## Tests that were changed

`failed-payment-for-lanes-cancels-new-jobs` can't run as it was, since it demands release 6. Its copy accepts a later one.
A second reader went through all changed tests, confirmed that copy, and made four tests of the statistics strict again. These are still **weaker:**

- Two limits on widths (1.2 for 1.15, and 0.75 for 0.8), and the hard family's allowance for chance. One mean's test runs without noise, and `TestRegressionsAgreeWithR` accepts any single note.
- The oracle of outer queries accepts a range where a key is NULL. The bucket's model no longer runs the merges of 0.6.0.
- `cut-file-loads` shows only a cut at a row's end. The three stores' simulation runs 8 seeds. The suite skips scripts that are marked `large`.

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

`test/together` also fails on starved cores, when [merges fall behind](health-under-loads.md) for over 300 s. That is not mended.
