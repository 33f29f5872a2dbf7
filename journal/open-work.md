# Open work for 0.4.0

[The contracts](contracts.md) fix what the parts share. [The known issues](../docs/known-issues.md) list the open bugs that have a test.

## Next, in order

1. The open bugs below, and those with a test.
2. A table of patients, and enrolment.
3. A billion rows on one machine, and then the full target on 200.
4. Speed: loads, failover, the cost of a job and cohorts.
5. The manual and the final check.

## Known bugs

| Aim | State |
|---|---|
| The named bugs that lose data, leave a patient unprotected, give a wrong answer or stop the main job | Mended, and tried by somebody new, but for what is listed here. |
| The older cases stay right | At a8082cb, 115 of 120 were right as written. One showed that the limit on a schema's size had tightened, which is mended. Two cannot set up their rollback, as at 0.3.0. `row-limit-favours-rare-values` needs `--max-loss 90%`, and `small-append-to-large-days-times-out` numeric IDs. The outside checker needs `disks: temporary` where it empties disks. |
| The code for disks is halved | 2,532 lines to about 1,210. **Missed** if the new list of answers counts, which adds about 1,240. |
| The code for IDs is halved | **Missed** after two tries: [975 lines to 617](one-form-of-id.md). |
| No known loss or wrong answer without a checked proof | **Not reached.** Misdated rows cannot be undone, and a loader that sends no tallies passes the bound. The proofs for a few rounded IDs, a few foreign midnights and shared IDs have had no second reader. |
| The peers' benchmarks work, and run in CI | Reached |

Open, with no test yet:

- A late change in plain HTTP can still undo another plain one.
- The `ration load` of 0.3.0 cannot correct a day through an upgraded node. It loads nothing.
- An ID's form is settled by the first load, and `x23-0` then rules out `x100-0`. In a file over 1 MB, the form can depend on which part is read first.
- Three filters that read a timestamp as text, which 0.3.0 answered rightly, are refused.
- The second, longer wait for a slow disk's last copy has had no new tester.
- Seen once, cause not found: a quote that promised 10⁻¹² too much under overload, and one missed reuse while disks were emptied in turn.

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
| `reporting` | 60.9% of 65%: **missed** | 56.4% of 60%: **missed** |
| `one-offs` | 60.0% of 55% | 28.0% of 25% |
| Varied counts and sums | 27.0% of 25% | 8.6% of 10%: **missed** |

One trace was also replayed on a live cluster, which answered 64.1% where the simulator gave 64.2%. The first two generators write filters that no row can pass, in 1.2% and 9.3% of their queries. Those are now refused free.

| Aim | State |
|---|---|
| 5,000 three-year counts of patients | Reached: 7,284, live. Each takes 132 ms of a core on small data, where it took 18. |
| Time takes at most 2% of a cap | Reached in the simulator: under 0.9% |
| Somebody else tries to read rows from time | Nothing found, but on a machine so busy that only a gross leak would have shown. Repeat it on a quiet one. |
| Exact losses under slices; slices in the simulation, the fault test and both verifiers | Reached |
| Modest jobs; intruders; older traces | Reached in the simulator: all ran; at most 0.6 points; unchanged |
| Prices that people can read | Reached. A free offer comes from shared tables, and not from a coarser earlier answer. |
| A stated wait can be trusted | **Missed** in a dataset's first hour: [in one rush 59 of 134 ran about when they were told, and in another none of 596](trying-shared-slices.md) |

Open:

- An analyst's jobs on ranges or lists of values lose their slices for good after about 4,000 on a run of days.
- Three accounts together can take a day's whole advance.
- No test in CI covers `on_base`. The fault test's `starved` misses a job that fits only by its slice.

## Segments, feeds and a dataset's life

| Aim | State |
|---|---|
| Sources, their tokens, corrections, expected sources; new codes, columns and tables; erasing, retiring and deleting | Built, and [each](trial-of-feeds.md) [tried](trial-of-erasure.md) by somebody new |
| Folders of all three releases migrate; a running 0.3.0 upgrades with no failed job | Reached: 0 of 5,437 jobs failed. No load is taken meanwhile. |
| The simulation runs the real store | Reached, but [a seed does not replay its run](segment-store.md) |
| 200 sources load a night within a minute | Reached: 3.9 to 5.4 s |
| A billion rows; the full target; 200 machines | Not measured |

## Cohorts

| Aim | State |
|---|---|
| 90% of the mix runs in a stranger's spellings; 25 of the 30 sample questions | Reached: [143 of 150 at the first try](trial-of-cohort-sql.md), and all 30 |
| Agreement with PostgreSQL; neighbours; a second reader of the proof | [Reached](trial-of-privacy.md) |
| 90% of the mix within 5% | Reached for dropped rows. With noise, 116 of 150. |
| 5,000 counts of Zipf-distributed codes | Reached |
| 8 times DuckDB, and no shape slower | **Missed:** about 3 times, and four shapes are slower |
| A table of patients, and enrolment | Not built |

## PostgreSQL's protocol, and packages

| Aim | State |
|---|---|
| psql, pgx, pandas and dbplyr in CI; no second charge when a node dies | Reached. dbplyr runs over ODBC. |
| Ten of twelve dbplyr pipelines | Reached: all twelve |
| Access rules, roles and single sign-on | Reached, and [tried by somebody new](access-trial.md) |
| At most a fifth slower than HTTP | 6.0 ms against 6.4, in one run on a busy machine. A repeated query takes 20 ms. |
| A record of who was given which answer | `ration audit receipts` lists paid and free ones. |
| A package, an image and manifests | Built, and run on loopback by their author. Never run under Docker, Kubernetes or a live systemd, and not tried by anybody new. |

Catalog queries are matched by their shape, which one patch release of SQLAlchemy has already broken. Parameters' types are not inferred. A noisy `ORDER BY … LIMIT` with intervals pays apart from the whole query.
Errors still carry HTTP statuses as their class.

## Speed

No figure of the speed work is measured yet. This is what the changes so far cost, with 823a676 and 8ff9a0e in turn on an idle machine, 60 million visits and a huge cap. Figures are jobs a second, by run.

| | 8ff9a0e | 823a676 |
|---|---|---|
| `mix` | 3,322; 3,541; 3,698 | 3,851; 3,529; 3,860 |
| `varied`, whose queries differ a little between the two | 1,358; 1,388; 1,527 | 1,711; 1,628; 1,525 |
| `ledger` | 9,657; 9,023; 10,108 | 8,604; 8,824; 8,870 |

Small jobs have lost about 9%. The suspects are that a body is now parsed twice, and that a job's entry has grown.

## The manual and the final check

The known issues have their own page, and the journal has an index. Not started: the glossary, a steward's worked path, a trial from the manual alone, new screenshots, a data folder of 0.4.0, and the final check.
Most figures in the README and on the performance page are still those of 0.3.0.
