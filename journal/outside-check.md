# Checking release 0.3 from outside

A model that wrote none of the code checked the promises and [the privacy argument](../docs/privacy.md). It used its own client and checker,
which were throwaway and are not in the repository, and only the proxies of `test/faults/inject`. Everything ran on one busy 32-core machine,
so no power was cut. Each row is a single run.

## The promises

The client retried, sent one ID to three nodes at once, raced `DELETE` with `PUT`, misused IDs, hung up, and sent batches that repeat a job. A steward
replaced all rows every 6 s. At the end every ID was resolved, the rows were replaced, every node was killed, and up to 30,000 jobs were read
again. Each day's spend had to equal its answers' charges, each analyst's listing had to have each job once, and the audit had to pass.

| Nodes, shards, replicas | What happened | Jobs | Found |
|---|---|---|---|
| 7, 4, 3 | Faults, with bursts of eight times the rate | 124,000 | |
| 30, 8, 5 | Faults aimed at the hot leader, its followers and other nodes, at 3,000 a second | 209,000 | A cancelled job became unknown |
| 30, 2, 5 | The same at 4,000 a second | 342,000 | |
| 30, 8, 5 | A burst of up to 18,000 a second, and no fault | 104,000 | No 503, and no more answers stored than charges |
| 30, 8, 5 | Five lasting partial partitions | 228,000 | Jobs failed though every majority was within reach |
| 6, 4, 3 | The hot leader cut off for 7 minutes | 102,000 | |
| 6, 4, 3 | Three replacements and an emptied disk, with kills and cuts during each | 68,000 | |
| 5, 3, 3 | 32 updates of the schema, 16 erasures and 16 exports among faults | 71,000 | |
| 5, 4, 3 | A queue unlocked, and leaders killed while it was charged and computed | 60,000 | |
| 5, 3, 3 | Release 0.2 killed under load with jobs waiting, and opened under faults | 27,000 | |
| 7, 4, 3 and 30, 8, 5 | A declared table among faults and reloads, with 21,000 answers from it | 173,000 | |
| 3 to 9 nodes | The known ways to lose answers by removal, to meet two inputs with one draw, to strand a charge, to reuse an answer that is out of reach, and to fork the catalog | Up to 22,500 each | |

No run had a day over its cap, a lost or doubled charge, a wrong value, or two answers to one request.

- **A cancellation that reached only some shards.** The job's `PUT` got 410 from its home, and a later `GET` got 404. Calling it cancelled would be
  wrong too, since another shard could still take a job under that ID. A read that finds such a cancellation now finishes it. The simulation
  had no rule for this. With one, it first fails at seed 2,713 of that day's code.
- **Detours at random:** see [failover.md](failover.md).
- **One ID with two requests** happened in most runs with cuts, up to 76 times. It is the stated price of promise 5, but the statement was too narrow:
  the first request can be answered before the cut, and the second can come just after it.
- **Resting jobs are computed at about 110 a second on each node,** even if it is idle: it gets 24 at a time, and its answers leave every 200 ms. No promise
  depends on that, since a job that somebody reads is computed at once. It was left.

The project's own fault test raised one false alarm in 26 rounds. A draining node got an old disk, and the cluster was healthy before that node had started and set
the disk aside, so the test took that for a sound disk given up. It now waits for the node.

## Two checks that had been changed

- The simulation excuses the reuse of an unreadable answer if the *leader* had not yet applied its storing when the job was sent, where it used the time of the
  commit. That is as strict as can be kept, since a leader judges by what it has applied. Under both rules a job that waits is judged from its
  submission, so a source that was stored during its wait is not checked.
- `TestNoHoldsAreTakenWhileAShardIsUnreachable` now starts after the shard has been away for 4 s, because holds are taken during an election. That left those
  first seconds untested, and `TestHoldsAreReturnedIfAShardHasJustBecomeUnreachable` now covers them.

## The privacy argument

Each step of the proof was read against `query/merged.go`, `privacy/calibrate.go`, `privacy/time.go` and `ingest/bucket.go`, and its first table was worked out again. No step was wrong.

| On a running cluster | Result |
|---|---|
| A patient seen on each of 1,000 days, under 512 queries with one to three of 30 keys | No cell had more days than the receipt's *n*, and 395 queries reached it |
| Counts, distinct counts, sums, means, deviations and medians, by `rho` and by `epsilon` | The page's formulas never gave more than the charge |
| 70 steps of appends, replacements and four loads at once, among updates, erasures and retirements. Every kept day was read after each. | No patient passed *M*(*L*) on any interval. The most was 31 days of a possible 31. |
| An update that changes the limits, the unit, a bound, the zone or the cap, and deleting a charged dataset | Refused |

Two things lie outside the proof, and are now among its limits.

- **Recoding a block takes time that no job pays for.** Only the last other layout was kept, so jobs that had waited under two revisions could make it happen in turn, without end.
  Each layout is now kept.
- **A lost day's record can't be rebuilt.** The only sound rule is to count the day as kept for everybody. A lost run of days would then empty every patient's bucket, and
  keep out the very rows that restore it. So the limit is stated.

Auditors get receipts and no answers. A receipt has its answer's hash, which the signature and the mark need, so a single noisy count can be guessed from it.

## Each fault, on release 0.2.0

A second model, which wrote none of the fixes, ran each fault's test against `1f58b1b`. A test of processes got that release's binary, and a unit test was copied into its
tree. "Adapted" means that names were changed to compile, or that a check of the new wording was taken out, so that the test had to fail for the fault itself. Where a test's package
did not exist then, the steps were run by hand on both releases.

| Fault | Test | On 0.2.0 |
|---|---|---|
| A removal takes the last copies of answers | `TestNoMixOfReplacementsCutsAndLostDisksLosesAnAnswer`; `TestSilentNodesAreNotRemovedWithTheLastCopiesOfAnAnswer`, adapted | Both: the node is removed |
| Lost answers leave the cluster healthy | `TestALostAnswerIsReportedUntilAStewardAcknowledgesIt` | No problem is listed |
| One draw of noise meets two inputs | `TestOneSeedOnTwoInputsGivesIndependentNoise`, adapted | 112 of 112 cells have the same noise |
| A charge pins only a version's number, and no plan; a second answer is dropped in silence | `TestAChargeIsComputedOnlyForItsOwnPlanAndLoads`, `TestASecondAnswerToOneChargeIsAnAlarm` | Not run. The simulation catches the first as a planted bug, at seed 2. |
| A nearly free job's time shows a row | `TestEveryJobPaysForItsTime`, by hand | At ρ = 10⁻¹², an empty day takes 108 to 218 ms and one row 299 to 772. It is now refused. |
| A product of columns takes hundreds of passes | `TestAProductOfColumnsTakesOnePass`, adapted | 340 passes |
| One ID through three nodes is scanned three times | `TestOneIDThroughEveryNodeAtOnceIsChargedAndScannedOnce` | Not run |
| A profile prints part of a seed | `TestAProfileShowsNoArguments` | The form with arguments is served |
| A waiting job is priced again, and never ends | `TestAWaitingJobIsAnsweredAtThePriceThatItWasGiven`, by hand | 503 `finishing`. It is now answered. |
| A day with no copy left is never given up | `TestALostDayIsNamedAndChargesNothingUntilItIsLoadedAgain` | Nodes go on "fetching" it |
| A new job is bound to a lost answer | `TestAQuestionWhoseAnswerIsLostIsAnsweredAgain`, by hand | 503 `answer_unavailable`. It is now answered. |
| A forked catalog stops the nodes | `TestAForkedCatalogHealsAndReportsWhatItLost` | The node refuses requests, and does not heal |
| The audit passes an altered answer in its first file, or an empty file | `TestEveryFileOfAnswersIsChecked`, by hand | Both pass. Both are now rejected. |
| An export that was cut is saved | `TestAnExportWithoutItsEndIsCutShort` | No error |
| Spend that a rollback lost is not counted | `TestSpendThatARollbackLostIsCounted` | Not run: the report had no field for it |
| A bad bit in a blob file ends the node | `TestLargeValuesGoInNoBlobFile`, `TestABadBitInAnEarlierReleasesBlobFileIsReportedAsDamage` | There are blob files; the second test never ends |
| Scrubs read the page cache | `TestADroppedFileMustBeReadFromTheDisk` | Not run: it tests only the new helper |
| A copy counts after a failed sync | `TestARecordFromAFailedSyncIsWrittenAgainBeforeItCounts`, adapted | It counts |
| A failed write leaves a hole in the catalog | `TestAFailedWriteLeavesNoHole`, adapted | The file has no entries |
| A block is freed by a newer view than was asked about | `TestAPinFreesNoBlockThatWasSupersededAfterTheViewThatAsked` | It is freed |
| Everybody can be locked out | `TestAClockThatIsAheadLocksNobodyOut`; revoking `admin` by hand, beside an operator who expires | No client can connect; it is revoked, and is now refused |
| The console pays twice, charges a refused run, or keeps the last user | `TestTheForm`, adapted | The first job still waits; the refused run is answered; Back does not show the new user |
| Files that load wrong | `internal/ingest/{stops,ids,draft}_test.go`; the 61 known cases by hand, on both releases | The wrong loads still succeed. Each now gives its right result, or stops and names the cause. |

**New files.** Of 70 generated variants of one file, 43 gave its result, 20 stopped and named the cause, and 7 had been changed in a value on purpose. Of 22 more that were written as
databases, spreadsheets and scripts do, 6 gave the result and 15 stopped. One loaded wrong: an export appended to itself without its header doubled the counts, up to `rows_per_day`.
A file in which every row has a twin now stops.

**Upgrades.** The archives of both releases open, 0.2.0's with five unfinished jobs. Release 0.1.0 had no such state. The test only saw that waiting jobs still wait, and now has one answered.

## Shared tables

The same model read their argument against `query/{table,blend}.go`, `internal/tables` and the pipeline, and found no fault.

| Question | Finding |
|---|---|
| Sensitivity | A row adds 1, at most the width, and at most its square, to one cell, and a NULL adds only the 1. A table is of one day, so *n* = 1. No test covered this; `TestNoPatientMovesATableFurtherThanItPaidFor` now does, and its worst day uses over 99% of the price. |
| Choice, quotes and offers | They read requests, settings, ranges of loads and sizes of noise. One bound reads the length of a table's noisy answer, which was paid for. |
| Replaced days, erasure and updates | A load ends tables by its range, and a rewrite covers all days alike. Tables from before and after are each paid for, so their difference is too. |
| Time | A table's scan pays and spins as any job's does. An answer from tables reads no row. |

## The newest mechanisms

A third check, again with a throwaway client and tally, on one busy machine. No power was cut, and no link was broken except by pausing its nodes.

| Target | Nodes, shards | What happened | Counts | Found |
|---|---|---|---|---|
| The archive, and accounts that are posted lazily | 4, 2 and 25, 12 | 34 kills, pauses and emptied disks, some during a snapshot. Then each of the hot shard's disks was emptied in turn, and every node killed. | 450,000 and 303,000 jobs, of which 433,000 and 280,000 had one home. 244,000 identical retries, 40,000 misused IDs, 168,000 reuses. | Nothing: balances, usage, limits, listings and the audit matched the tally. |
| One window | 7, 2 | One shard's majority was paused, let back in bursts, and killed, with 4,800 requests open and days running out | 388,000 jobs | Nothing. All of about 5,000 probes of the other shard's days ended, 38 of them on a spent day. |
| Restarts | 7, 2 and 3, 2 | Twice in each of 9 runs, a majority was lost under jobs across shards and a declared table. It came back at the order or later, in two of three ways with everybody else paused. | 78 orders | No day passed its cap, and every audit passed. |
| An old machine between the two restarts | 3, 1 | One or both came back after the catalog's restart, and before the shard's | 4 ways | All four failed: see below. |
| Late rows | 5, 2, twice | 99 appends, 24 erasures and 15 replacements, with 230 kills and 21 emptied disks | 1,825 increments, 45,000 exact cells | Nothing. Each place had one charge, each chain was whole, and every node gave the same noise. |

- **A frozen shard could resume with changes that the catalog had lost.** One old machine and the survivor were its majority. It had logged version 37, and the restarted catalog was at 7, so it
  passed over the changes in between. The cluster was healthy, new days were "not loaded", jobs on reloaded days got no reply, and a limit was confirmed that the shard had not logged. With both old machines back,
  the catalog froze again, and its restart was refused. With the catalog's restart ending every frozen shard's group, all four ways recovered.
- **The stated limit on lost loads is real.** A lost load of a day after tomorrow, made again after both restarts, released 1,201 of a cap of 1,000. So the catalog's restart was taken out.

`294fee5`, the archive and the accounts were also read for pointers into memory that is used again, and none was found.
