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

## What is left

- Circuits trust that stored rows are within the schema's limits, and `slab.Build` does not check that. Rows past them would skip a job's own limits, which the other executor applies to any rows.
- The cap on a recording is for each class. An accepted program took 4 s to compile for all of them, with no pause.
