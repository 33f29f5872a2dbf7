# Trying to learn about one patient in 0.6.0

The question was whether an analyst, a project's member or a source's token can learn anything of one patient for less than they pay. The tester wrote none of the code.

## Two clusters that differ in one patient

Each had three nodes, two shards, a vault, and the cap (10, 10⁻⁷), with 3,000 patients of `ration synth health` and 4,000 of OMOP. One also had an extreme patient: 273 days with the most visits and fills,
values at their bounds, a diagnosis of their own, and spans that end and begin at the years' ends.

Both got the same requests, and the replies were compared whole, but for times, hashes and noisy cells.

| Requests | Replies compared | What differed |
|---|---|---|
| 67 queries as quotes with four ranges and three costs, dry runs, jobs, free reuse and prices. They include errors that only the patient's rows could raise, every statistic, ATLAS's attrition, the vocabulary, views and a shared table. Then each `GET` of the API as an analyst, a token and a stranger, and each table of `pg_catalog`. | 1,349 | Two notes that follow from noisy sums |
| The same after the patient was merged into another in one dataset, and erased from the other | 1,343 | One note of a dry run, whose noise is random |
| Eight loads by a token that repeat, pass or contradict the patient's rows | 8 | Nothing for the token. **An analyst could see which were held.** |

A first run also differed in days' balances, since one cluster had bought more of its shared table by then. A monitor's metrics differed in held loads, traffic and the slabs' size, as the manual says.

**A token and an analyst together can ask about a patient for free.** A made-up row for a patient and a day is held just if that patient has a stored row there with no source. The list of sources, an answer's note on missing sources and the catalog's version all show it.
Hiding those would not help, since the file can carry a thousand more rows, which a cheap count finds. Only loading every file unseen would, and [that loses rows](what-a-token-is-told.md#two-attempts). The README now lists it.

## What one patient moves

**Counts and sums.** The noise of 70 jobs under the real cap was set against the difference that a patient makes under a huge one. The patients were the one above, and one with a single full day on 31 December and two spans across it.
Of those jobs, 24 were wide. The tight cases lost 0.97 to 0.98 of what they paid, which is all but the reserves and time. Three readings were above 1, because the huge cap's answers have noise too.
With less of that they fell to 0.24, 0.87 and 0.95, and the same sum for the other patient read 1.08 ± 0.06.

**Statistics.** Nine calls ran 200 times at ρ = 0.5 with the patient and without, both in the crowd and on a cohort of nobody else. The best threshold on any value, end of an interval, NULL or note may tell the two apart by 0.383.
It reached 0.395 and 0.375 for a rate, with a standard error of 0.05, at most 0.33 for a Table 1, 0.29 for a curve, and 0.11 for fits and effects.

**A fit's weights nearly fill their integers.** Its bound holds for any scaling only if no weight wraps, and the largest takes 62.3 of 63 bits. With the least deviation lowered from half a step to a quarter, one patient moved a pass by 1.8 million times its bound, and the test of bounds still passed.
`TestNoEarlierPassMakesAFitPassItsBound` catches that.

## Second readings

| Argument | Outcome |
|---|---|
| Three stores under two faults | [A restore now needs all three](three-stores.md#why-one-stores-loss-gives-no-budget-back). |
| The lending of a place in the window | **One user could keep all others out.** They took back 450 places of a window of 100, and nobody got in until those jobs had run. The excess is now that user's debt. |
| Access rules and `pg_catalog` | 297 queries under four rules showed nothing hidden. `has_table_privilege` is true of any name, which shows nothing. |
| Access rules and a project's views | **A refusal quoted 24 characters of a hidden definition,** with its codes. No refusal quotes a view now. A `WITH` query that the view never uses was still shown, like a comment, [until 0.7.0](bugs/hidden-names-in-views.md). |
| The simulation's excuse for returned budget | It counted a project's whole reserve, though a part was spent. It now counts the rest, and 300 seeds pass. |
| The security log | It holds. An export of 3,982 events had no token, and no count of a load's parts. |
| The vault's pacing | It holds. The fence is tested after the wait. A store whose writes take 300 ms longer than its deletions would be cut to one call at a time, which was not tried. |
| `File.Vouch` and the duel over keys | They hold. A bucket that has lost a cell and not yet its label is a rollback that has gone unseen, which a restore now allows for. |
| The builds' allowances | They hold: each input is public or paid for, and the files' sizes only divide the work. An analyst's own jobs can slow a build's memory, and so make the known overrun likelier. |
| `log_odds` | It holds, since the weight is clamped after it. |
| [The cluster's window](cluster-window.md), the choice of holders, [marks of filters](marks.md#its-time), jitter from the gates that run, and [a token's folder](half-a-folder.md#a-sources-folder) | They hold, by reading. |

## Why the timing script missed its planted leak

`bench/lanes-timing` missed it with AVX-512 too, in 128 rounds. I blamed the busy machine, and tried other estimates and a disk in memory, with no gain. A leak ten times as large then showed only a third of its size.

1. **A node stores answers at most every 5 ms.** The script sent each job as soon as the last had returned, so all short jobs took 5 ms, whatever their scans did. With a rest of 10 ms before each, a count takes 3 ms and shows the whole leak. `bench/cohort-timing` had the same blind spot.
2. **The leak read a plane that a job need not load,** once a mark stands for it. It now reads the set.

The leak is as small as before. A round now gives the median of its pairs' differences, in place of the difference of two least times.

    TMPDIR=/dev/shm NODES=1 REPLICAS=1 CORES=0 MINUTES=6.5 KERNELS=go bench/lanes-timing

Each set of kernels then ran once as above at 3fd93616, and once with `PLANT=1 BUILDS=0`. The node and the client each had a core, and the machine's load was 12 to 70 on 32. A case leaks if |z| passes 4.6.

| Kernels | Rounds | Largest \|z\| of six cases of jobs; of two of builds | What the patient adds to a count of 2.4 ms, in µs | Rounds with the leak | What it adds; z |
|---|---|---|---|---|---|
| AVX-512 | 60 | 1.7; 1.8 | 33 (−111 to 214) | 114 | 502; **9.1** |
| AVX2 | 62 | 1.2; 0.3 | 27 (−125 to 211) | 110 | 493; **9.0** |
| Go | 40 | 2.7; 1.2 | 11 (−271 to 408) | 56 | 450; **6.5** |

So the script finds its leak with each, in the count and the merge, and finds nothing without it. The sort and the probes are too noisy to show it. With the node's folder on a busy disk, 32 rounds of Go's kernels reached only 4.2.
One run of 3.3 minutes with `PLANT=1 WORST=200` **failed:** in its 30 rounds, where z can't pass 4.8, the count reached 4.5 and a whole build 3.6. So the planted leak in builds was not confirmed again.
`bench/cohort-timing`, with the rest between jobs, passed its 48 cases in 81 pairs each, with |z| of at most 2.3. Its intervals were a millisecond wide or more.
