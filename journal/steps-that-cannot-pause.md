# Steps that cannot pause

## The problem

A delay hides how long a scan's rows took only if nothing else shows when they ended. A request that waits for the core learns how long the scan kept it.
The delay offers the core every 8 µs, but a scan of a million groups emptied its table in one step of milliseconds, just after its last row.
Such a step is a *landmark*: the rows decide when it comes, and no noise has been added yet. One in the middle of a scan is as bad, since it times the rows before it.

[The convoys' third reading](convoys.md#a-third-reading) found the kind, and mended only a scan's first steps.

## The rule

**From a core's first row to the end of its delay, all work counts itself on one pacer, which offers the core every few microseconds. What cannot be cut into such parts is done before the first row.**
In a convoy, that is the first row of any of its scans.

| Step | It came | Now |
|---|---|---|
| Emptying a table of totals into the result, and clearing it | After the last row, and when the days' group changes | Paced |
| Making a worker's memory, a later round's result, marks, lists, a remnant's room, a cohort's slabs and rooms | For each bucket, round or pass | The memory is taken uncleared, and clearing it is paced |
| Sorting a batch or a family of a list of patients, and adding up its groups | Every 100,000 rows, and after each bucket | Paced |
| Tiles | They paused after every 16, which is a millisecond with a cold table | Paced by their cost, and within a tile if its table is large |
| The gates and lookups of a huge filter; weighing many runs | In one step for each tile | Paced |
| A cohort's loops over all patients' flags, over a fold's totals and over a union's rows | Between and after its passes | Paced |
| Compiling a cohort's later passes, or a scan for a segment of another layout | When the scan got there | Before the first row |
| Adding up running totals | After the last row | Before the first row |
| Making a table of patients into arrays | After the passes over events | Before the first row |
| Reading a column from the disk | When the scan got there | Before the first row, if the node has room to keep it |
| Merging the cores' results, encoding them, adding noise | After the delay | The same |

## The argument

1. **Before the first row, no moment depends on the rows that the job pays for.** Compiling follows from the query and the segments' layouts. Reading follows from the sections' sizes and from what is in memory, and adding up totals from which exist.
   None of those was ever hidden by the delay. The arrays of patients were unpaid work before too, and that work still pauses.
2. **After it, a waiting request sees only quanta.** A quantum has a random length of 125 to 375 µs, and ends at the next offer. The next quantum makes up for the overrun. So the quanta of rows, of tables and of the delay look alike
   as far as the parts are short beside a quantum. That is a measured claim, like the prices, and not a proof.
3. **Pacing adds no step that one row decides.** An offer reads the clock, in about 30 ns, after 4,096 ns of counted work. A pacer's count starts at a random number. What it counts is work that was priced already, so that grows by under 1%.
   The core really changes hands no more often than before, so caches stay as warm as the prices assume.
4. **Cores are borrowed after the preparation,** and so still at a moment that those rows don't decide. A borrowed core makes its result before its own first row.
   A scan that must read the disk also borrows idle cores for that, unless it is in a convoy. It gives them all back before its first row, so those moments too follow only from sizes and from what is in memory.
   It holds no core while it waits for them, or else scans could wait for each other for ever.
5. **No answer can hold uncleared memory.** It is cleared before use, or belongs to a worker's vectors or a cohort's arena. Those two have always held earlier jobs' bytes, and no result depends on a part that was not written.
   `column.Stale` marks all three, and the tests of `column` and `cohort` have it fill them with 0xA5.

## What it gains and costs

    go test ./internal/column -run - -bench LongSteps -cpu 1 -benchtime 20x -rows 10000000 -buckets 2

This is processor time on a Zen 5 at a load average of about 400, so interrupts are in it. Each figure is the least of 20 runs.

| Shape | Time in steps of over 50 µs, before; after | The longest step, µs |
|---|---|---|
| Counts by diagnosis and facility | 100%; 0% | 182; 40 |
| `count-facility-sex-age` | 100%; 1% | 254; 57 |
| `variance-diagnosis` | 98%; 6% | 107; 100 |
| `distinct-region` | 98%; 4% | 1,298; 94 |
| `distinct-diagnosis` | 42%; 4% | 920; 386, or 118 with the collector off |
| The worst of all 30 | 100%; 6% | |

So ordinary tiles had differed from the delay too, and not only large tables. I first measured only the longest step by the clock, which on this machine showed when the thread lost its processor. Cohort scans' steps were not timed, and nobody has probed a real node.

- **Instructions,** by Valgrind: `BenchmarkSegmentWorkloads` took 9.53 billion before and 9.51 after. `BenchmarkCohorts` took 16.70 and 16.87. Each is a difference of two runs, and is good to about 0.1.
- **Processor time,** by `BenchmarkSegments` on 4 million rows, with both builds sharing one core: the 29 shapes took 0.93 to 1.17 times as long, and 1.02 in the mean. That leaves out reading the clock at each offer.
  Only `distinct-diagnosis` was much slower in all three runs, by 11%. With its loops and `Worked` inlined it took 0.97, 1.05 and 1.12 times the old time.
  A first try on separate cores gave 1.13 in the mean, but there runs of one build differed by up to a factor of two.
- **Preparing** takes about 0.2 µs for each segment that is in memory, which those benchmarks leave out.
- **A cold scan** at first copied and checked its columns on one core. [That was slower](#a-trial-and-a-second-reading), so it now borrows cores for this too.

## What cannot be mended this way

The first two were [mended later](scans-in-legs.md).

- **A column for which the node has no room** must be read when the scan gets there. Giving way during that wait would not do. The disk would go on while the other request ran, so the scan's end would show whether that request had met the wait.
  A request for the same column would also share the read, and one for another would find the disk busy. A delay before each read would be sound, and would take √40 times as long for three years of one bucket, on nodes that are already the slowest.
- **Compiled programs are kept up to 32 MB beside the latest,** since a scan reserves memory for one. A larger one is compiled again when the layout changes. That takes millions of groups or gates, and segments of two layouts.
- **Go's collector** can start, or ask for help, when a scan takes memory. Lists and shelves grow with the rows, so their memory cannot all be taken beforehand without taking the noisy bound in full.
- **Day blocks** share the paced tiles and tables. I left their reads and their sets of patients as they were, since a migration ends both.

## Options not taken

| Option | Why not |
|---|---|
| Emptying the table after the delay | It mends the last step only. A key on the day, or a second bucket, puts the same step among the rows. |
| Letting a clock take the core from an overdue scan | The step would run on beside the other request, so the scan's end would show whether they met. It also needs a spare processor. |
| Steps of the same length within the delay | The first long step is still the real one. |

## A trial and a second reading

**Answers.** Five clients asked eight clusters of three nodes in turn about 3 million rows, for 31 minutes, of which about five were a pause. Their queries had up to 444,000 groups, distinct counts, sums, percentiles, top groups, hundreds of tests, lists of 4,000 codes, joins and windows.
Most nodes filled stale memory with 0xA5 and had 1 to 8 MiB for columns. There were 65 kills and 480 cancels, and files took up to 12 s to open. All 2,911 answers that could be compared matched DuckDB's within their noise.
Counts of rows had about ± 10 of that, so only the packages' tests check those exactly. The tests of `column`, `cohort`, `query` and `segmentstore` pass with the filling and `-d=checkptr`.
With the filling, a test fails if a list's groups are left uncleared. Without it, the lists' tests passed.

**Cold scans.** This is a filtered sum of 24 million visits, on one node with three cores, just after a restart. The builds ran in turn on a crowded machine. Each figure is the median of a series of four or five runs, in ms.

| Build | From the disk | From the system's cache | Warm |
|---|---|---|---|
| Before pacing (2dad7210) | 300; 309; 408 | 275; 164; 297 | 9.7; 10.4; 14.5 |
| Reading on one core (9424eb99) | 411; 462; 708 | 162; 134; 152 | 9.9; 10.2; 15.0 |
| Reading on borrowed cores, in the third series only | 406 | 140 | 13.5 |

Only the loss from the disk was clear. A cold count of patients took from 31 to 853 ms, and its series disagreed about which build was quicker. A scan first looks whether anything must be read, so that a warm one wakes no further core.

**The argument.** I found no further long step among the rows, by reading the code. Two claims were too strong:

- Step 5 left out a worker's vectors, which are not cleared either.
- Once a scan has dropped a compiled program, it prepares nothing more. So it also reads the disk among its rows, though the node has room.
