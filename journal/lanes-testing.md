# Trying to break the lanes engine

A second reader tested the engine before any node used it: its totals, its time, and what `Compile` lets through.

## What broke

| Fault | How it showed | The rule now |
|---|---|---|
| A table with one slot was taken to give an order to a join's slots | `max_rows_per_day` kept the wrong rows, in two of some thousands of planned queries. A join of two such joins panicked. | A value that is the same in all slots gives no order |
| Only the tallest class was checked | It took 8.6 MB, where a lower one took 1.7 GB, and another could not run | Every class is compiled before the charge |
| A refusal had no bound | 13 s and 1.9 GB for 900 window functions, and over 2.6 GB for a large map | A recording ends at a size |
| The quote left out the other classes' totals, and the last sort | 23 MB were held on a quote of 14. Finishing took 2.4 s with no pause, after 0.4 s for all slabs. | `circuit.Together` and `Machine.Settle` |

The first needed a limit, a day from the one-slot side and the lowest class at once. Buckets as tall as their fullest patient seldom have that class,
so `internal/query/lanes_test.go` builds each class by itself.

A fixed limit seldom meets a bound that is one too low. `TestNoLimitIsSkippedThatACrowdedPatientReaches` searches for the highest limit that changes
the totals, and uses that. With fixed limits it missed three of eight planted mistakes, and so did the compiler's tests against the naive twin. It now finds those three, of which package `total` finds two.

## Time

Reading found no branch, address or allocation that follows a row, from a slab to the partial result. I read the Go, and only the jumps of the assembly.

Go's coverage counters then gave an exact check. For 59 programs and each set of kernels, every block ran equally often, with as many allocations, on four slabs:
511 usual patients, those and a worst one, nobody, and 512 worst ones. One planted branch showed in all 59. The counters don't see into the assembly.

`go run ./bench/lanetime -seconds 4` alternates two slabs at random. The machine had twice as many busy threads as cores. These are shifts and standard errors in ns, in class 4:

| Kernels | Query | Job, µs | One worst patient | 512 of them | A planted 2% |
|---|---|---|---|---|---|
| AVX-512 | merge | 34 | −3 ± 2 | −1 ± 2 | 610 ± 5 |
| | sort | 21 | −15 ± 12 | 3 ± 11 | 308 ± 11 |
| | histogram | 1,100 | −700 ± 2,000 | −2,300 ± 2,900 | 12,600 ± 2,400 |
| AVX2 | merge | 50 | 4 ± 11 | −7 ± 10 | 739 ± 9 |
| | sort | 37 | 20 ± 20 | 13 ± 17 | 549 ± 19 |
| | histogram | 1,200 | 5,200 ± 2,500 | −2,600 ± 2,400 | 25,000 ± 2,800 |
| Go | merge | 320 | 150 ± 310 | 0 ± 220 | 4,400 ± 150 |
| | sort | 190 | 34 ± 42 | 21 ± 76 | 2,500 ± 150 |
| | histogram | 5,000 | 18,000 ± 16,000 | 6,000 ± 12,000 | 55,000 ± 12,000 |

So a shift of 0.03% to 1.5% of a job would have shown, by query. Runs this short can't show an effect through a processor's power, which needs the same bits for longer.

A wrong guess: that copying either slab into one place makes the two sides alike. Two slabs with the same patients then differed by 64 ± 5 ns.
That went away once the copy read both slabs each time.

## Time, from a client

`bench/lanes-timing` keeps two datasets with one crowd. Each round gives the worst patient's 1,760 rows to one and takes them from the other. Classes never fall and the cap is huge, so shapes stay the same and nothing is excused as paid.
A round times three queries, alone and with another analyst's probes, and two builds. It is one sample, since where a build has put its slabs is common to all of a round's jobs.
Each node had one core, on a machine with 30 to 150 runnable threads on 32. A case leaks if Wilcoxon's |z| passes 4.6, and the intervals are that wide.

| Kernels | Rounds, in two runs | Largest \|z\| of six cases of jobs | What the patient adds to a count of 4 ms, in µs | Rounds with builds | What they add to a whole build, in ms | Largest z with a planted leak |
|---|---|---|---|---|---|---|
| AVX-512 | 120; 102 | 1.7; 1.3 | 57 (−428 to 590) | 120 | 0.5 (−2.9 to 3.3) | 4.4; **5.1** |
| AVX2 | 124; 96 | 2.2; 1.8 | 77 (−423 to 436) | 124 | −0.8 (−2.7 to 2.0) | not run; **4.8** |
| Go | 76; 42 | 1.6; 1.4 | 96 (−500 to 923) | 76 | 0.0 (−13 to 10) | not run; 1.7 |

The planted leak is 200 ns for each slot that holds a row, or about 0.35 ms. **That is at the edge of what these runs could see.** The first run took each round's median and missed it. The second took each round's least time,
and found it in one case of six with each set of vector kernels, and not in 38 rounds with Go's. No probe reached 4.6. So the runs rule out about a millisecond, and smaller effects rest on the section above. The cause was [not the busy machine](one-patient-in-0.6.0.md#why-the-timing-script-missed-its-planted-leak), and later runs find it.

With 200 worst patients a whole build took 2.0 ms more (−2.0 to 6.1, z = 2.1). Without the spinning it took 23 ms more (7 to 41, z = 6.4), so the allowance does hide real work. One patient did not show even then.
Derived builds had |z| of at most 0.6, but those read only the table of patients again. Beside the whole test suite, 25 of 140 builds overran their allowance.

## In real nodes

Random histories were checked against DuckDB while analysts asked: appends, corrections, backfills, erasures, retirements, updates, cuts, killed and emptied nodes, restores, slabs in files, and a rolling upgrade from 0.5.0 with its payment.
Random small limits, with patients far above them, were checked against plain scans. None of over 5,000 answers differed by more than its noise. Three other things were wrong:

| Fault | The rule now |
|---|---|
| A waiting job kept its engine after a misdated load had ended its dataset's lanes, and had 4 GB built | [Only its own days are built](slabs-in-nodes.md#which-slabs-a-node-has) |
| Where no slabs could be written, jobs were charged and never answered, and the status was healthy | [They are kept away, and the status says why](derived-slabs.md#jobs-that-wait). Those charged before the first failure wait for room. |
| The least offer that a refusal named was refused in turn, with no amount | That second refusal names the offer that runs |

## What is left

- Circuits trust that stored rows are within the schema's limits. A build [has since come to check that](what-the-planner-assumes.md).
- The cap on a recording is for each class. An accepted program took 4 s to compile for all of them, with no pause.
