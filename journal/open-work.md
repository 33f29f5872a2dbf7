# Open work for 0.4.0

[The contracts](contracts.md) fix what the parts share. [The known issues](../docs/known-issues.md) list the open bugs that have a test.

## Next, in order

1. **The delay under a real cap.** At the full target it leaves [about a tenth of the aims](200-machines.md#jobs). The planner should read the index only when a job's delay is short, and 40 groups should not each spin through all of it.
2. **Memory at the full target.** Five machines were lost in three loads, cause unknown. A history in 200 parts stalled, and was not tried again after its fixes.
3. The leaks and losses under "Known bugs".
4. The speeds that are missed below.
5. The manual, and the final check: `go test ./test/together -v -timeout 0 -rounds 10`.

## Known bugs

| Aim | State |
|---|---|
| The named bugs that lose data, leave a patient unprotected, give a wrong answer or stop the main job | Mended, and tried by somebody new, but for what is listed here. |
| The older cases stay right | At 0c189e50, 115 of 120 were right as written. Two cannot set up their rollback, as at 0.3.0. `row-limit-favours-rare-values` needs `--max-loss 90%`, and `small-append-to-large-days-times-out` numeric IDs. `missed-step-starves-job` needs shared tables off, since their reserve makes its large job small enough to run first; that copy still shows the bug on 0.2.0, and has had no second reader. |
| The code for disks is halved | 2,532 lines to about 1,210. **Missed** if the new list of answers counts, which adds about 1,240. |
| The code for IDs is halved | **Missed** after three tries: [975 lines to 642](one-form-of-id.md). |
| No known loss or wrong answer without a checked proof | **Not reached.** With no vault, a rollback can still lose earlier rows after a schema's update, and erased patients can come back. The proofs for rounded IDs, foreign midnights and shared IDs have had a second reader, and hold only if sound files must load with no flag. |
| No leak under default settings | **Not reached.** [A segment's size in pages](breaking-the-arguments.md) is unpaid, a source can probe for a patient, and some measured times passed [their prices](../docs/privacy.md#limits). |
| The peers' benchmarks work, and run in CI | Reached |

Open, with no test yet:

- The `ration load` of 0.3.0 cannot correct a day through an upgraded node. It loads nothing.
- An ID's form is settled by the first load, and `x23-0` then rules out `x100-0`. Late in a file, runs of 3 to 7 rounded IDs can pass.
- One filter that reads a timestamp as text, which 0.3.0 answered rightly, is refused.
- A source that is late for a new year lacks its open spans in that year, silently unless it is expected. The loss report undercounts spans whose room stored ones took.
- The steward who sent a migrated dataset's first load may be able to work out the noise on its size class.
- A load can be confirmed in a vault's outage before its new days have a ceiling. Their jobs then wait until it ends.
- Seen once, cause not found: a quote that promised 10⁻¹² too much under overload, one missed reuse while disks were emptied in turn, a `--delete` that stopped for rounded IDs, an erasure that waited 100 s for the vault, and one unanswered job in a planted round.

With no second reader: the raised prices of time and `mayStray`, `ledger/state/offers.go`, `Transport.Expect`, the report of a fence in `shipping`, the longer wait in `TestTheAnswersOfADeletedFileAreAllFetchedAgain`, and [the checker's own corrections](all-features-together.md).
With under half an hour of a tester: the client's hedging and slow verdicts (19 minutes), further holders that copy from each other, and one large trial at a time. The slow replay after a restart has no test.

## The vault

| Aim | State |
|---|---|
| Most disks, then all, are lost; a restore; the old majority lives on | Reached on real processes with MinIO. The simulation restores shards, but not the catalog or every disk at once. |
| Backups, rollbacks and a reinstall spend nothing twice | Reached: see [the check](vault-check.md) |
| Promise 5 through an outage of five minutes | Reached, over 329 s. Sliced jobs broke it until [they were counted by their slices](ceilings.md). That rule has had a second reader and three live runs, but under half an hour in all. |
| Planted mistakes are caught | Reached: nine |
| Three nodes grow to seven with five replicas, and lose two disks | Reached |
| At most 10% of the peak; two round trips a shard; a restore in five minutes | [Reached](../docs/performance.md#a-vault): no cost seen; one to two; 22 s. The peak with a distant vault is not measured. |

Open:

- In an outage, shards hear of a revocation only once it is shipped, so that user's waiting jobs may still be charged. Every other change of the catalog waits too, a node's replacement included.
- In an outage, paced jobs wait once their advances reach the ceiling, which is 2% of the cap above what is unlocked or used.
- A vault whose every write takes over a second confirms no change of the catalog. Restores that are interrupted or repeated while the nodes run need more testing. [The check](vault-check.md) lists smaller findings.
- A restored group lives on one disk for a moment. Losing that disk takes a second restore, and a second write-off.
- Charges that are recovered after a rollback may count on top of a write-off. Not tested.
- Packs of answers are never merged. Neither NFS nor a public S3 service was tried.

## What a cap buys

| Answered at the accuracy asked, in `ration sim` | 1,500 jobs a day | 30,000 |
|---|---|---|
| `reporting` | 59.2% to 62.3% of 65%: **missed** | 55.0% to 56.6% of 60%: **missed** |
| `one-offs` | 60.0% of 55% | 28.0% of 25% |
| Varied counts and sums | 27.0% of 25% | 8.7% of 10%: **missed** |

[Six more mechanisms](trying-for-more-answers.md) reached none of the three aims. A live cluster answered 62.0% of one trace, where the simulator gave 62.2%. The first two generators write filters that no row can pass, in 1.2% and 9.3% of their queries. Those are now refused free.

| Aim | State |
|---|---|
| 5,000 three-year counts of patients | Reached: 7,284, live. Each takes 132 ms of a core on small data, where it took 18. |
| Time takes at most 2% of a cap | Reached in the simulator: under 0.9% |
| Somebody else tries to read rows from time | Nothing found, but on a machine so busy that only a gross leak would have shown. Repeat it on a quiet one. |
| Exact losses under slices; slices in the simulation, the fault test and both verifiers | Reached |
| Modest jobs; intruders; older traces | Reached in the simulator: all ran; at most 0.6 points; unchanged |
| Prices that people can read | Reached, in the command, the console and psql |
| What follows from a paid answer is free | [Reached](excerpts.md) for counts, sums and means. Not for cohorts, percentiles or variances. |
| A stated wait can be trusted | **Missed** in a dataset's first hour. Most jobs are now told no time, and [none of nine that were told one ran by it](trying-shared-slices.md). |

Open:

- Three accounts together can take a day's whole advance.
- A load of any table ends free reuse on its days, and one of the table of patients on all days.

## Segments, feeds and a dataset's life

| Aim | State |
|---|---|
| Sources, their tokens, corrections, expected sources; new codes, columns and tables; erasing, retiring and deleting | Built, and [each](trial-of-feeds.md) [tried](trial-of-erasure.md) by somebody new |
| Folders of all three releases migrate; a running 0.3.0 upgrades with no failed job | Reached: 0 of 5,437 jobs failed. No load is taken meanwhile. |
| The simulation runs the real store | Reached, but [a seed does not replay its run](segment-store.md) |
| 200 sources load a night within a minute | Reached: 21 to 26 s for three tables |
| A load's time and a job's don't grow with earlier loads | Reached. The catalog is [thinned](thinning-the-catalog.md) and not compacted, so a node's start still grows: 14 s after ten years of one table. |
| A billion rows: twice the nodes halve what each holds; bounded memory | Reached: 5.8 GB to 3.0. A node needs about 1 KB for each of its patients. |
| Cold scans at the disk's speed | **Missed:** a third to two thirds |
| The full target: 2 GB on a node; the standard mix at 1,000 jobs/s and 300 ms | **Missed:** [2.2 GB; 428 ms](200-machines.md) |
| 60 million visits: no slower than 0.3.0; a count of patients in 300 ms | Faster on 3 nodes. On 200, level at 6,000 jobs/s and **a tenth worse** at 2,000. The count's median is 259 ms. |

## Cohorts

| Aim | State |
|---|---|
| 90% of the mix runs in a stranger's spellings; 25 of the 30 sample questions | Reached: [143 of 150 at the first try](trial-of-cohort-sql.md), and 28 of the 30. Two read the table of patients alone, and must be asked of members. |
| Agreement with PostgreSQL; neighbours; a second reader of the proof | [Reached](trial-of-privacy.md) |
| 90% of the mix within 5% | Reached for dropped rows. With noise, 116 of 150. |
| 5,000 counts of Zipf-distributed codes | Reached |
| 8 times DuckDB, and no shape slower | **Missed:** 4.2 times under a huge cap, where `adherence` ties, and 0.4 times under a real one. Both predate the last prices and the limit on the index. |
| The full target: 50 jobs/s at 1 s; 100 with none refused | **Missed:** 1.4 s. None was refused at 100, but the p99 was 55 s. A real cap gives about 10 jobs/s. |
| A table of patients, and enrolment | [Built and tried](patients-and-enrolment.md). An explicit range for enrolment must start on 1 January. |
| Top-k over large products of keys | **Not reached** for facility by diagnosis, which needs sparse results |

## PostgreSQL's protocol, and packages

| Aim | State |
|---|---|
| psql, pgx, pandas and dbplyr in CI; no second charge when a node dies | Reached. dbplyr runs over ODBC. |
| Ten of twelve dbplyr pipelines | Reached: all twelve |
| Access rules, roles and single sign-on | Reached, and [tried by somebody new](access-trial.md) |
| At most a fifth slower than HTTP | Reached: medians of 6.9 to 7.9 ms against 7.2 to 8.2 |
| A record of who was given which answer | `ration audit receipts` lists paid and free ones. |
| A package, an image and manifests | The package, the image's layer and a local git URL each ran the demo. Never run under Docker, Kubernetes or a live systemd. |

Catalog queries are matched by their shape, which one patch release of SQLAlchemy has already broken. JDBC cannot list tables. The packaged manual's links to source files and the journal are dead.

## Speed

[The performance page](../docs/performance.md) has the runs.

| Aim | State |
|---|---|
| A zone fails at 60% of the peak: none refused, and under 2 s | Under 1 s at lighter loads. **Missed** at that load: 2.4 s, and up to 2.6 s with relays. |
| A power cut on 200 machines | None was refused, and the audit passed. The slowest took 3.0 s: **missed**, and not measured after two more fixes. |
| A slow node: within twice the calm p99 after 3 s | Reached in single runs on a busy machine |
| `mix` and `varied` at 10 times DuckDB | Under a huge cap and without AVX-512, 9.4 to 12.3 times and 11 to 13. With AVX-512, not measured. Under a real cap, about 3 times. |
| Bursts of dashboards | Reached on warm nodes. **Missed** on fresh ones: 1.6 to 5.0 s. |
| Shared tables in 3 ms, and 10,000 a second | Borderline: 3.3 ms, and 9,750 to 12,480 |
| A p99 of 150 ms on 200 machines | **Missed:** 179 |
| Relays, the hub and reserves, each by itself | [Relays are needed](200-machines.md). The other two seem to gain at the peak, in a weak comparison. |
| No slower than 0.3.0 elsewhere | **Missed:** the ledger alone by 7%, and a large load, at 11 to 13 s against 7 to 12 |

## The manual and the final check

There is a glossary, a page of known issues, an index of the journal, and [a check of all features together](all-features-together.md), whose 31 rounds predate the last fixes.
Not started: a steward's worked path, a trial from the manual alone, new screenshots, a data folder of 0.4.0, and the final check. Many figures on the performance page are still of earlier builds. Several words have more than one meaning: bucket, table, block, source, group, share and excerpt.
