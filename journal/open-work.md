# Open work in 0.7.0

This release only fixes bugs, and is not finished. [The README](../README.md#known-issues) lists the open bugs that have a test, [the changelog](../CHANGELOG.md) what users will notice, and [bugs](bugs) each fix.
The missed figures and older leads in [the aims of 0.6.0](aims-of-0.6.0.md) still stand, unless this page says otherwise.

## Fixed

Outside testers left 142 scripts that each show a bug of 0.6.0. At 1e88682b, 133 say right, and one more does as [an adapted copy](#tests-that-were-changed).
The 355 scripts of earlier releases' bugs say what they said at 0.6.0. One of them, which needs quiet cores, did so only when it was run alone.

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

The console's seven faults are mended too, as are about a dozen older known bugs.

## Open

**The other eight scripts,** on queues and on a long history, were not started. They belong with the work on speed, and are in the README.

| Losses, caps and wrong answers | Why it is open |
|---|---|
| An effect can't see a cheap score's noise, and two kinds of interval are too narrow | [Half mended](measured-intervals.md). Both kinds have a likely cause in their scripts, and a fix **left to try.** |
| Float ties, NULLs of a column that is not `nullable`, ends beyond `max`, groups that only limits rule out | [Two have a proof](what-the-planner-assumes.md#what-stays-wrong). Tables of 32 digits and listing the NULL group are **left to try.** |
| An outer query's digits | Not tried, and no example is known |
| Files that are byte for byte a sound one's; an untold sender; overlapping spans | [Narrowed, or argued](stating-what-files-are-like.md) |
| A merge's rows beyond one patient's limits; two IDs of one person | [Argued to be forced](one-history.md) |
| A restore from two stores; decay in the vault; an erased row that a proxy holds | Narrowed, or proven. [Drafts on S3](bugs/erased-rows-arrive-late.md#what-is-left-and-the-fix-that-failed) cost too much. |
| With no vault, a rollback undoes loads whose files remain, and a lost user's number is reused | **Not tried.** [The rest has proofs](what-a-rollback-must-cost.md). |
| IDs that 0.6.0 merged, in tables of patients | Their rows' origin was never stored. |

**Not tried yet:**

- The leaks through stopped or held loads, overruns and the time of loads; set bits and shapes.
- The protocols that would end three waits through the vault, and the README's other waits and hangs.
- Making the weaker tests of 0.6.0 strict again, running both verifiers after every fault test, and a test of each route's largest input.
- Deleting the code for running beside 0.5.0, and saving this release's data for the upgrade tests.

**Mended by guards, and not yet by one rule:** a question still has more than one identity, the time zone is applied to tokens and not in the binder, and a store's tag can be empty.

**Leads:** a wide job that was offered 10⁻⁹; a vocabulary with no `invalid_reason`; 60 large schemas take 2.5 GB of an idle node; a backfill moves a shared table's ages;
waiting jobs skip the checks of spans and slabs; a cancellation races with its job's arrival; no health check compares lineages; dates as floats, a cut file filled with zeros, and `1130-1200` as an offset.

## What fixes cost

Nothing has been timed against 0.6.0 on a quiet machine, so [the performance page](../docs/performance.md) is still that release's.

| Fix | Cost |
|---|---|
| Measured intervals | Against no noise, curves are 1.6 times as wide (1.3 before), and effects and fits 1.3 to 1.4 (1.1 to 1.25). A cap buys 25 studies (28 before), or by calculation about 13 at the old widths. Fits take about 40% more processor time, 51 curves 22 times as much, and a Table 1 of 36 numbers took 0.9 s for 0.1. |
| Every table of a folder is tried first | 40% more of a node's processor for a first OMOP load |
| The vault decides | Rebooted groups serve nothing in its outage. Each binding command waits for one more write. |
| Stores are compared after a crash | They are `behind` for nine listings, and erasures wait for that. |
| Erasures suspend paid totals, and rewrite held loads | Jobs pay until a steward chooses. An unreadable held load stops an erasure until it is dismissed. |
| A checksum for each page of a vocabulary | 5% to 14% more for planning a new concept set |

## What the latest testers found

Three tested 0.6.0's core, operator's tools and clients. The first found nothing, the second two bugs of restores, and the third nine of files, lookups and views. All eleven are mended.

Five more then tried to break the fixes. They found 22 bugs, of which the fixes had caused 13:

| Part | Found | Mended | Still open, and in the README |
|---|---|---|---|
| Vault and rollbacks | 4 | 4, such as [an upgrade that deleted other files](bugs/upgrade-deletes-other-files.md) | |
| Loads and patients | 5 | 3, of chains of merges, held tables and redeclared sources | A merged person's visit number, and Synthea's folder. Both are new stops, and relaxing them could lose or repeat rows. |
| SQL and views | 6 | 3 | A key that two sources share, an age test with an open end, and a transaction's retry |
| Statistics | 5 | [3](bugs/borrowed-rates-and-cut-squares.md) | Intervals that are too narrow: an effect with several rare confounders, and Poisson's small, uneven group |
| Charges and the audit | 2 | 2 | |

**The fixes of their finds have had no tester yet.** Memory admission, the vocabulary's checksums and the audit's sums were only read. Their leads: merges 1→2, 3→4, 2→3 may misrank a table of patients;
joined gzip files that are cut between members load; drafts omit `shared`; a hidden `days_supply` refuses the example import; salvage with projects or fees; held loads across a growth of buckets.
The statistics' privacy argument was written after its code, and a tester then read it and found no flaw. Sampler 6's statistics are not pinned by a record yet.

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

`test/together` also failed three times alone, at loads of 130 to 220, because merges fell behind. That was not traced, and it passed in the whole run.
