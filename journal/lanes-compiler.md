# Compiling cohort programs into lanes

## The problem

The lanes engine hides a patient by doing the same work for everybody, so it needs no delay. Its prototype had each query lowered by hand,
with no NULLs, ties, frames or limits. The open question was whether a compiler could take any `cohort.Program`, give exactly the
other executor's totals, and keep the prototype's speed. A bucket always has one slab of the tallest class, which for ten years of the health dataset has
1,774 visits and 14,192 lab results in each lane. A slot for every pair of those takes 1.6 GB for each bit.

## The design

A relation is a mask and columns over fixed slots. Each operator has a general method, and the tests can force those (`generalMethods`), or force
the special ones at any size (`specialMethods`). The compiler picks by two kinds of fact.

- **An ascent** is a value that never falls over a lane's slots, masked ones too. Stored days are, and so is a month of them.
- **A bound** says how many rows can agree on some values. It comes from `rows_per_day`, a Group or a Top.

Both name a value by its wires, and not by a column's position. The builder shares equal gates, and adding a constant changes no wire. So `day + 30`
ascends and is as rare as `day`, a Project needs no rule, and no expression is analysed. A value that has moved has new wires, so a stale fact can't attach to it.

Results go back to the left rows' own slots through the same network (`Undo`). That costs two gates a bit and exchange, and keeps every fact for the next operator.
Masked slots are never sorted to one end: every scan steps over them, so sorted and unsorted rows take the same code.

## What each method gains

These are thousands of gates for one slab of 108 visits, 108 prescriptions and 288 lab results, and for the tallest. Each query uses one method, so each gain is that method's alone.

| Query | Method | General | Chosen | Tallest, general | Tallest, chosen |
|---|---|---|---|---|---|
| First and last day, and a sum | The first row of an ascent in place of a minimum | 21 | 14 | 347 | 231 |
| The last lab value | Top 1 as a fold, key by key | 490 | 33 | 63,653 | 1,626 |
| The gap since the last stay | LAG in the stored order | 394 | 20 | 94,921 | 325 |
| LAG of a cost | Sorting only within days | 730 | 82 | 139,984 | 1,336 |
| Group by day | Runs in the stored order | 65 | 12 | 2,330 | 204 |
| Group by a small category | A fold for each value | 39 | 14 | 1,817 | 241 |
| A drug within 30 days | A merge, and the nearest day | 383 | 71 | 100,869 | 1,457 |
| A lab result within 90 days | The same | 983 | 141 | 780,948 | 7,056 |
| Readmission | No merge, since both sides have the same slots | 377 | 26 | 97,820 | 427 |
| A visit during a supply | A merge, and a running maximum | 1,115 | 137 | 299,099 | 2,865 |
| The highest lab value within a week | Two merges, and running maxima within blocks of days | 3,082 | 668 | 2,467,960 | 34,181 |
| Any test of the same day's rows | A merge, and the two nearest rows | 621 | 494 | 163,899 | 13,387 |
| COUNT(*) of a join within 30 days | The difference of two running counts, as each left row's weight | 1,773 | 123 | Too large | 2,754 |
| The shortest wait, from a grouped join | An Attach under the Group, and MIN(x − y) as MIN(x) − y | 3,097 | 134 | Too large | 2,662 |

Three more save memory or slots, and were not timed alone.

- A join under the scan gives its pairs to the totals round by round, and holds none. That needs a program with no limits and no count of patients.
- A join to public rows is one set and one map for each layer, where layer k has each key's k-th row.
- A relation of at most 32 rows is compacted before it meets another.

The limits on a patient also say that a job on recent days need not read a tall slab's first slots. That took the mix from 6.8 to 6.5 million gates a job.

## The cohort mix

`GOMAXPROCS=4 go run ./bench/lanes -jobs 500` plans 530 jobs from their SQL, for 240,000 patients with 60 million rows, in 470 slabs with 1.79 slots a row. All 530 results equal the
other executor's. It was run alternately with the prototype, on the same jobs, three times each, on four cores of a busy AMD EPYC with AVX-512. No node, noise or delay is in either.

| | Jobs a second | Processor time of a job |
|---|---|---|
| Compiled | 276 to 329 | 12.1 to 13.7 ms |
| The prototype | 229 to 246 | 16.2 to 17.4 ms |

That flatters the compiler. Its plain scans, a third of the jobs, stay on segments, and the prototype runs those in lanes, at about ten times the cost. The 364 jobs on slabs take
2.2 ms to compile and 15.7 to run, against the prototype's 20.1. The other executor takes 17.4 for them before its delay. These are the means of the three runs, in milliseconds:

| Spelling | Compiling | Running | The prototype | Why |
|---|---|---|---|---|
| `patients` | 0.5 to 1.0 | 4.7 to 5.4 | 3.7 to 3.8 | A filter waits for memory, and the prototype has huge pages |
| `include-exclude` | 1.6 to 2.4 | 10.8 to 28.7 | 8.2 to 25.9 | The same |
| `bands-of-use` | 1.5 | 3.8 | 3.7 | Compiling 18 circuits |
| `adherence` | 4.3 | 8.7 | 10.9 | The same, with the most gates to record |
| `criteria` | 3.5 | 22.2 | 23.9 | |
| `then` | 2.5 to 2.7 | 29.2; 59.4 | 30.6; 91.8 | An odd-even merge in place of a bitonic one |
| `readmission/1`, `new-use/1` | 2.2 to 2.8 | 10.4 to 11.1 | 28.0 to 28.5 | No merge |
| `last-value` | 1.5 to 1.8 | 27.5 to 30.6 | 56.7 to 61.5 | A fold for each key |

One trial gave the slabs huge pages, by `madvise`. `patients` then ran in 3.5 to 3.9 ms in place of 4.1 to 4.8, and the mix in 8.9 in place of 10.1. The packages here are pure,
so that is for the node that will hold the slabs. Compiling is an eighth of the mix's time, and about half of that is `Build`.

## Wrong guesses

- **That the tallest class bounds the others.** The first version checked only that class before the charge. But methods are picked by heights, so a low class could cost
  200 times as much: three copies of a patient's first 12 rows were compacted in a tall class, and paired slot by slot in a low one. Now every class of the ladder is compiled before the charge,
  the quote is the dearest, and compacting does not go by heights. That costs 18 circuits a job in place of 14.
- **That wires alone can name an ascent.** The day of a table with one slot has one row, and a join repeats it in any number of slots. That gave a wrong total under a limit
  on a day's rows. Random programs had missed it, because their slabs were never that low. A value of one row is now no ascent.
- **That random programs would reach the special methods.** The old maker seldom compares days. `ProgramOnDays` does, and with it the tests cover all of those methods.
- **That a row with a later code is dropped by its own Read's columns.** The other executor shares one reading among the Reads that differ only in their columns, and takes
  tests of whole patients out first. The naive twin knows one revision, so only a test against segments of another revision showed that.
- **That each Read should skip its own early slots.** The two sides of a self-join then had different slots, and readmission needed a merge again.
- **That unused columns need a pass of their own.** The planner prunes them, and the builder drops dead gates bit by bit.

## What is left

- A join whose pairs are sorted afterwards, for a limit, a count of patients or a Group by both sides, holds them all. It is refused where that passes the memory.
  Of 3,305 programs from the planner's random tests, 11 passed a gigabyte in their datasets' tallest class.
- A minimum or maximum of another column between two limits that are not a fixed distance apart, and a frame of over 16 rows that does not reach an end of its partition, try every pair.
- Limits on a patient bound the widths of counts and sums, and which slots are read. Rows that passed those limits would give wrong totals here, where the other executor would only be slow.
