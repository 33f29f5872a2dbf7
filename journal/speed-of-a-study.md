# The speed of a study, and of planning

## The problem

[Measuring each interval](measured-intervals.md#what-it-cost) made 51 curves take 22 times as long as in 0.6.0, and fits 40% longer. A Table 1 of 36 numbers took nine times as long, and on a real cohort it turned out to be refused: its circuit had become too large.
An adjusted effect with 40 covariates was to take 1.5 s on 60 million rows, and took 2.5. On 200 machines the slowest 1% of cohort jobs planned for 200 to 400 ms.

A statistic's own work does not grow with the patients. So it was profiled on one node with 100,000 patients and 4 million rows, with the cohort of `bench/study`, on four cores that other work shared.

## What each change gained

These are medians of three or five jobs through HTTP, in milliseconds. "Before" already has [one tail for all classes](../internal/lanes/tail.go). Each row has one change, but for the first two, which share theirs.

| Job | 0.6.0 | Before | After | The change |
|---|---|---|---|---|
| An effect, 40 covariates | 1,670 to 1,790 | 1,004 | 636 | Each step of a fit is taken once. |
| A logistic fit, 11 covariates | 500 to 520 | 346 | 312 | The same |
| 51 curves of 25 steps | 41 to 46 | 252 | 113 | A curve's errors are found step by step. |
| Two daily curves of three years | 220 to 240 | 244 | 160 | The same |
| A Table 1 of 36 numbers | 63 to 84 | Refused | 159 to 187 | Powers have only the digits that they need. |

**Each step once.** A pass's program follows from the noisy totals before it. Each pass drew all earlier noise again, and replayed the whole search for each of those passes. That was 14% of a job's processor time, and all of it on its critical path.
A `Computation` now keeps a job's noisy passes, and each keeps its fit. The bytes are the same, and a test compares them with those of a job that starts again.

**Step by step.** A curve's variances came from nudging each count and each released coordinate, and tracing the whole curve again. But a step depends only on its own counts and on the sum of the later ones, so `slopes.go` nudges only those and applies the chain rule.
On 24 sets of curves, no end or p-value moved by more than 10⁻⁵ of itself. Carrying slopes forward place by place would, by calculation, have gained only three times.

**Digits.** Every number was first scaled to 30 bits, so an age paid for a division and three products of that width. Now its powers are exact integers until they pass 29 bits. The circle is a table of its first quarter, with both coordinates in one value.
The first try read that table four times for each number, and recording it took two fifths of the compiling.
Numbers with ranges of hundreds of millions were still too large for one circuit. So only eight are read in 2²⁹ steps, and the rest in 2¹⁵, as all were in 0.6.0. Rounding only the powers would not do: the variance takes the mean's square from the mean square, so both must round alike.
The largest such table uses over three quarters of what a circuit may record. `TestATableOneOfManyNumbersFitsInLanes` guards it.

## On 60 million rows

The steps of `bench/study` ran on four cores of a quiet machine, with a vault and the drafted cap, and the two builds took turns. Each figure is the slowest of a run's three tries, in milliseconds.

| Step | 0.6.0 | 0.7.0 | DuckDB |
|---|---|---|---|
| Attrition | 47; 43; 42 | 43; 42; 42 | 82 |
| Table 1 in plain SQL | 186; 170; 160 | 164; 822; 155 | 988 |
| `table_one` | 160; 175; 155 | 168; 139; 153 | |
| `incidence_rate` | 47; 45; 45 | 80; 62; 62 | |
| `kaplan_meier` | 47; 56; 44 | 59; 91; 45 | |
| `adjusted_effect` | 2,298; 2,422; 2,164 | 1,103; 1,027; 1,044 | |
| The same through the command, once | 2,258 | 1,184 | |
| A Table 1 of 36 numbers | 99; 117; 99 | 262; 255; 274 | |
| 51 curves | 56; 64; 68 | 149; 132; 122 | |

All 18 rate ratios' intervals held the planted effect. The 822 was one first try, whose cause is unknown. DuckDB's figures are medians of five, on four cores of a busier machine.
In an earlier comparison the host was busy for half of the runs. An effect then took up to 2.6 s, and 5.4 s in 0.6.0.

Clients add what they added in 0.6.0. On the small data, psql took up to 20 ms more than plain HTTP and the command 20 to 160 ms, with its start. Python added nothing that stood out from the machine's noise.

## Planning

    go test ./internal/query -run '^$' -bench PlanningTheCohortMix -benchtime 1x -cpu 1

| For a job of the cohort mix, in ms | 0.6.0 | 0.7.0 |
|---|---|---|
| The mean, without compiling | 0.67; 0.70; 0.70 | 0.56; 0.71; 0.64 |
| The mean, with compiling | 1.5; 1.7; 1.7 | 1.6; 1.5; 1.4 |
| The slowest 1% of those | 8.8; 9.5; 10.3 | 8.6; 8.1; 8.2 |

So planning had not become dearer, and nor had a quote with a comment or a view. Two things stood out.

- **A node's first join to a large lookup** parses and indexes its 74,000 rows, and took 173 ms. With 200 cold nodes, that is the slowest 1% of a short run. Sizing its lists first and sparing two searches made it 95 ms.
  Doing it when a schema arrives would end the wait, but every idle node would hold every lookup's index. That was not built.
- **An open end** bound its statement once for its range and again for each table's days. A quote of the study's cohort took 37 ms of processor time, against 27 in 0.6.0. One binding now gives both, and it takes 28.

## What stands in the way

On the small data, an effect's processor time is now about a third compiling, a third running circuits, and a tenth delays. Each of its eight passes compiles and runs the whole cohort again, though only the arithmetic after it differs. Keeping each patient's row between passes would need its own argument about time and memory.
A Table 1 of many numbers and 51 curves still take two to three times as long as in 0.6.0. They release three times and 13 times as many totals.

A test of the study's `days`, as in `SELECT COUNT(*) FROM users WHERE days >= 30`, [was refused as having too many cases](bugs/test-of-a-follow-up-time-is-refused.md).
