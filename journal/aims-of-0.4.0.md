# The aims of 0.4.0

This page gives each aim of that release as it then stood. [What is open now](open-work.md) has a page of its own. [The known issues](../README.md#known-issues) list the open bugs, and [the performance page](../docs/performance.md) has the methods.

## Next, in order

1. **Four leaks through time** have neither a fix nor a proof that none exists:
   [a segment's size](reading-only-paid-days.md), [a scan that waits for the disk or compiles again](steps-that-cannot-pause.md), and [a job that waits for a load's work or an erasure's](what-a-load-makes-cold.md).
2. **Two bugs about budget** could be fixed, and are not. A job that was cancelled in an outage of the vault can pay after a restore. After a rollback with no vault, a lost user's spend can count against a new user's limit.
3. **The delay under a real cap** is over nine tenths of a cohort job, since those [pay for cold caches](cold-days.md). Loops whose time no row can change were not tried, and are the largest gain left.
4. **The last power cut on 200 machines** [refused some jobs, and held others for the whole outage](200-machines.md#60-million-visits-again). The cause is not known.
5. **A large load** takes 14 to 16 s, where 0.3.0 takes 8.

## Known bugs

| Aim | State |
|---|---|
| The named bugs that lose data, leave a patient unprotected, give a wrong answer or stop the main job | Mended, and tried by somebody new |
| The older cases stay right | 115 of 120 are right as written. Two cannot set up their rollback, as at 0.3.0. `row-limit-favours-rare-values` needs `--max-loss 90%`, and `small-append-to-large-days-times-out` numeric IDs. `missed-step-starves-job` needs shared tables off, since their reserve makes its large job small enough to run first. [A stricter copy](final-check.md#the-changes-against-flaky-tests) passes. |
| The scenarios of grey failures | All five pass on the final code. |
| The code for disks is halved | 2,532 lines to about 1,210. **Missed** if the new list of answers counts, which adds about 1,240. |
| The code for IDs is halved | **Missed** after three tries: [975 lines to 642](one-form-of-id.md). |
| No known loss or wrong answer without a checked proof | Reached. [A reclaim now needs a vault](regaining-loads.md#a-reclaim-needs-a-vault), and [lost days of several tables can be restored](restoring-several-tables.md). The remaining issues' proofs have had a second reader. |
| No leak under default settings | **Not reached:** see item 1. |
| The peers' benchmarks work, and run in CI | Reached |

[A review](limits-review.md) sorts the manual's limits into bugs and others. Each known bug has a test. These doubts have none:

- [On a machine with 25 times as many threads as cores](rare-failures-of-fault-tests.md#open), holds once stayed in doubt for 40 s, and the cause is not known. There `cluster remove` twice found no moment between loads.
- `TestAResumeThatAnotherOvertakesDuringItsUploadSucceeds` failed once, and not in 478 more runs. It was rewritten without the cause being found.
- A cohort's later steps can meet cold caches too, and only the price's margin pays for that. It was not measured.
- In a rollback with no vault, [a node might delete a file just after reporting it](regaining-loads.md#a-second-reading-of-the-rule-for-loads-and-of-a-lost-reclaim). No run showed that.
- A restore after a rollback to before the vault was attached has been tried only by hand.

## The vault

| Aim | State |
|---|---|
| Most disks, then all, are lost; a restore; the old majority lives on | Reached, with MinIO and in the simulation, whose catalog has one replica. The simulation found [an overspend](shipping.md#a-leader-that-has-applied-nothing), which is mended. |
| Backups, rollbacks and a reinstall spend nothing twice | [Reached](vault-check.md) |
| Promise 5 through an outage of five minutes | Reached, and run by CI |
| Planted mistakes are caught | Reached |
| Three nodes grow to seven with five replicas, and lose two disks | Reached |
| At most 10% of the peak | **Missed** in one run of three: 4%, 15% and 10% |
| Two round trips a shard | Reached. With 50 ms added to each, a lone job takes 61 to 71 ms. |
| A million jobs are restored in five minutes | 22 s on an earlier build. This release was measured only with 111,109 jobs: 11 s. |

With the default allowance, a rollback during an outage of the vault can spend that allowance twice, as the design accepts. A trial spent 1.8 caps that way. Neither NFS nor a public S3 service was tried.

## What a cap buys

| Answered at the accuracy asked, in `ration sim` | 1,500 jobs a day | 30,000 |
|---|---|---|
| `reporting` | 60.9% of 65%: **missed** | 56.2% of 60%: **missed** |
| `one-offs` | 60.0% of 55% | 28.1% of 25% |
| Varied counts and sums | 26.8% of 25% | 8.7% of 10%: **missed** |

[Six more mechanisms](trying-for-more-answers.md) reached none of the three aims. A live cluster answered 63.8% of one trace, where the simulator gave 64.2%. The other cells were not run live.

| Aim | State |
|---|---|
| 5,000 three-year counts of patients | Reached: 7,339 by quote. An earlier build answered all of its 7,284. |
| Time takes at most 2% of a cap | Reached in the simulator: at most 1.12%. The cohort benchmark's tiny jobs spend 3.4%. |
| Somebody else tries to read rows from time | No timing found more than was paid for, also on a quiet machine. Reading the code found the leaks of item 1. |
| Exact losses under slices; slices in the simulation, the fault test and both verifiers | Reached |
| Modest jobs; intruders; older traces | Reached in the simulator: all ran; at most 0.6 points; unchanged |
| Prices that people can read | Reached, in the command, the console and psql |
| Count the queue ahead | Reached. A job is told [its queue and a least wait](stated-waits.md), and no forecast. A very large job's real wait can be twelve times that. |

## Segments, feeds and a dataset's life

| Aim | State |
|---|---|
| Sources, their tokens, corrections, expected sources; new codes, columns and tables; erasing, retiring and deleting | Built, and [each](trial-of-feeds.md) [tried](trial-of-erasure.md) by somebody new |
| Folders of all three releases migrate; a running 0.3.0 upgrades with no failed job | Reached. No load is taken meanwhile. |
| The simulation runs the real store | Reached, but [a seed does not replay its run](segment-store.md) |
| 200 sources load a night within a minute | Reached on an earlier build: 21 to 26 s for three tables |
| A load's time and a job's don't grow with earlier loads | Reached. A node's start still grows, to 12 s after ten years of one table. |
| A billion rows: twice the nodes halve what each holds; bounded memory | Reached on an earlier build: 5.8 GB to 3.0. [Memory has since fallen](memory-in-loads.md). |
| Cold scans at the disk's speed | **Missed:** a third to two thirds, after [three more tries](scans-at-scale.md) |
| The full target: 2 GB on a node; the standard mix at 1,000 jobs/s and 300 ms | **Missed:** [2.2 GB; 821 to 1,566 ms](200-machines.md#the-releases-run), and 428 earlier on better machines |
| 60 million visits: no slower than 0.3.0 | Twice as fast on 3 nodes. On 200, an earlier build was level at 6,000 jobs/s and **a tenth worse** at 2,000. Not compared again. |
| A count of patients in 300 ms there | 259 ms earlier, and 361 in the last run: **missed** |

Every erasure [rewrites the whole dataset](what-a-load-makes-cold.md#what-it-costs), so that nothing shows where its patients had rows.

A copy takes 23 bytes a row with its index, where 0.3.0 kept under 20. With 100 days a year under a real cap, that index is never read.

## Cohorts

| Aim | State |
|---|---|
| 90% of the mix runs in a stranger's spellings; 25 of the 30 sample questions | Reached: [143 of 150 at the first try](trial-of-cohort-sql.md), and 28 of the 30. Under a real cap, two of those questions are [refused as too slow](cold-days.md) over three years or more. |
| Agreement with PostgreSQL; neighbours; a second reader of the proof | [Reached](trial-of-privacy.md) |
| 90% of the mix within 5% | Reached for dropped rows. With noise, 116 of 150. |
| 5,000 counts of Zipf-distributed codes | Reached |
| 8 times DuckDB, and no shape slower | **Missed:** [3.8 to 4.8 times](last-trims.md) under a huge cap, where `top-codes` is slightly slower. The last changes [cost a tenth of that](cold-days.md#what-it-costs-in-jobs). Under a real cap it is a third of DuckDB's rate. |
| The full target: 50 jobs/s at 1 s; 100 with none refused | **Missed:** 1.0 to 4.1 s, and at least 12% timed out. A real cap gave about 25 jobs/s at the old price of time, and would now give about 10. |
| A table of patients, and enrolment; ten worked analyses | Reached |
| Top-k over large products of keys | Reached [up to 2²⁴ cells](large-products.md), on nodes of 8 GiB. Not tried through relays. Some smaller top tens of a sum are refused. |

## PostgreSQL's protocol, and packages

| Aim | State |
|---|---|
| psql, pgx, pandas and dbplyr in CI; no second charge when a node dies | Reached. dbplyr runs over ODBC. |
| Ten of twelve dbplyr pipelines | Reached: all twelve |
| Access rules, roles, single sign-on and a record of answers | Reached, and [tried by somebody new](access-trial.md) |
| At most a fifth slower than HTTP | Reached for small answers. **Missed** for 6,240 groups through psycopg2: 21 to 26 ms against 14 to 15. |
| A package, an image and manifests | Built. Never run under Docker, Kubernetes or a live systemd. |

Catalog queries are matched by their shape, so a new client may be refused. JDBC cannot list tables.

## Speed

| Aim | State |
|---|---|
| A zone fails at 60% of the peak: none refused, and under 2 s | Reached: 1.5 s when it is killed, paused or silent. A cut of the network was not measured. |
| A power cut on 200 machines | **Missed:** none refused and 3.0 s earlier; 0.12% and 29 s in the last run, with a further node down |
| A slow node: within twice the calm p99 after 3 s | **Missed** in four runs of ten with a slow leader |
| `mix` and `varied` at 10 times DuckDB | Under a huge cap and without AVX-512: 12 to 15 times, and 9.4 to 15. Under a real cap, 3.5 and 5 times. With AVX-512, on a machine that was not idle, 14 times and over 18. |
| Bursts of dashboards | None fails. The p99 is **missed:** 0.1 to 1.5 s on warm nodes, and 4.4 to 6.7 on fresh ones. |
| Shared tables in 3 ms, and 10,000 a second | 3.2 ms: **missed**. 17,000: reached. |
| A p99 of 150 ms on 200 machines | **Missed:** 179 earlier, and 258 to 746 in the last run |
| Relays, the hub and reserves, each by itself | [Relays are needed](200-machines.md). The other two seem to gain at the peak, in a weak comparison. |

## The manual and the final check

| Aim | State |
|---|---|
| The README, a steward's path, a page of losses, the changelog and a data folder of 0.4.0 | Done |
| One meaning for each word of the glossary | Done in the manual. Some types keep another, such as `column.Block` and `segment.Source`. |
| Every figure is of this release | Mostly: they are of its last builds. [The rest have moved](earlier-figures.md), but for eight cells of the scheduler's table and its live run. |
| A trial from the manual alone | [Done](trial-of-the-manual.md) |
| The check of the promises | [Done](final-check.md) |
| The README's tests on two cores | Passed at 90a97e2b, in 44 minutes |

With 17 times as many threads as cores, six tests failed: a node stalled for seconds, or its vault took over a second to write. One now asks again, and the other five still need a machine that is not so overloaded.
