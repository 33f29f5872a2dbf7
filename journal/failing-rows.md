# Scattering only the rows that pass

## The problem

A *scatter* adds each row to its group's slot, one store at a time. Scatters were 24% of a full node's time on varied queries, and they ran at the rate of the core's stores.
Yet most of those stores added 0, because a row that failed the filter was added too. That rule is older than [the price of time](scan-time.md). It made a scan's time independent of its filter,
but never of its rows, so every job pays for a row's time anyway.

## The design

A scatter decodes every row, as before. Vector instructions then pack the rows that pass into a queue, and the queue is scattered in batches of 128. What is left over waits for the next step.

## Time

The claim is unchanged: a patient's rows of one day move the mean time by at most the shift, and days that did not pay move nothing. No price changes.

1. **Whether a row passes follows from that row alone.** A plain scan's filter reads no other row. So adding a row adds at most one entry to each tally's queue, and takes none away.
2. **That entry does what every row did before:** one addition to one slot. The shift already has that, at 5 ns in a table that is kept warm, and 160 ns in any other. A row that fails now costs less than its price.
3. **Packing has no branch on a row.** It runs the same instructions for any rows. Its stores start wherever the queue ends, and some such places straddle two cache lines.
4. **Batches are evened out.** A queue starts with a secret number of empty entries, the sum of two fresh draws below 128. So its length modulo 128 is uniform at every step, with the row or without.
   The mean number of batches then rises by 1/128 for each entry, and the mean cost of the stores in point 3 doesn't move. A row changes the number of batches of any one step with a chance of 1/128, so the branches that it can make
   the processor guess wrongly are well within the 20 ns of a patient-day.
5. **No row is the first.** Every queue ends with one batch that is filled up with empty entries, so the scatter's code runs even if no row passes. Tables are written when a scan starts, and kept warm as before.
6. **Days that did not pay** are masked before the queue, like rows that fail.

**What changes.** A scan is now quicker when few rows pass, as a cohort query always was. Its time is thus a noisy count of the rows that pass, where it was one of all rows. Both are counts that a patient moves by their own rows alone, and
that is what the delay hides and the job pays for.

## Measured

Scans alone, on segments of 30 million visits, with both builds at once on a busy Zen 5 machine (`BenchmarkSegmentWorkloads`).

| µs a job, by run | Every row | Only those that pass |
|---|---|---|
| Varied queries | 2,842; 3,210; 2,694 | 2,528; 2,513; 2,283 |
| All aggregates | 1,919; 1,801 | 1,462; 1,598 |
| Thousands of cells, whose filter passes most rows | 2,896; 3,005 | 3,446; 3,421 |

So a filter that passes most rows loses a sixth. A scan with no filter has no queue. By the profile, the stores of varied queries fell to 27%, and packing took back 13%.
Whole varied jobs on a Zen 3 machine gained only a tenth over release 0.3.0, with every change of [this round](job-cost.md#a-second-round). I had expected 13% from this one.

`bench/rowtime` has two cases with a queue. Each of 32,768 more rows took 0.4 to 1.8 ns, and a patient-day is priced at 33 or 184. None of 58 comparisons passed its price by more than 2.3 standard errors. For
one row those errors were 55 to 380 ns with a warm table, and about 10 µs with a cold one, so smaller steps could hide there.

**Not built.** Packing each plane's bits before decoding would cost about 256 cycles a plane and tile, by calculation, against 160 for decoding and packing lanes. Packing bytes with AVX-512 might save 4% of a varied job.

## A second reading

Points 1 and 3 to 6 held against the code. **Point 2 failed, since the prices that it leans on were too low.** They had been measured on rows that were all alike or all at random, with the added row first.
The worst row is a *lone* one: the other rows fail the filter or share one slot, and it alone goes elsewhere. `bench/rowtime -only lone` now times one such row in 1,024, on a pinned core of a busy Zen 5.

| The lone row goes to | It takes | A patient-day paid | It now pays |
|---|---|---|---|
| A count of 12 groups, by pairs | 6 ns | 27 ns | 27 ns |
| A warm table of counts or sums, or a median's | 37 to 71 ns | 27 ns | 82 ns |
| A table of 313,000 slots that has left the cache | 287 to 430 ns | 185 ns | 525 ns |

- In a cold table, no other read overlaps the row's. [A count of patients](scans-at-scale.md#a-second-reading) had met the same.
- In a warm table the size hardly matters, so the cache is not the cause. The processor probably guesses that each addition follows the last one to that slot, and starts again when one doesn't.

The queue is not to blame, and stays: a scatter with no filter took 42 to 54 ns and 340 to 391 ns for such a row. A filter only makes the row easier to arrange.

**The mend** is in the price. On segments a measure that may be scattered pays 60 ns, and a read of a cold table or list 500 ns. A count of up to 64 groups, or a sum of a few, always goes by pairs and still pays 5 ns.
A test compiles random scans for every processor, and checks that each scatter has a measure that pays. Under a real cap the other scans get about three times the delay, or pay more for time where the delay is at its limit.

**Not mended.** Day blocks keep their prices until they are migrated, since stored jobs rest on them.

**Other rows.** A lone row in a count of patients took 30 ns of 47. In 61 groups it took 140 ± 120 of 187, which settles nothing. Of 290 of the older comparisons, one passed its price:
the 7,681st row of `stretches` had a median of 111 ± 18 ns, and 80 ± 13 in a longer run, whose mean was −7 ± 99. That scan now pays 82. The cause is not known.

**The replaced test** compared the slots of every scatter, which no longer holds. The new one still compares all other work, and fixes the number of lanes exactly over all 128 starts of a queue. It is as strict as the claim.
It supplies the draws itself, so it would not notice if they stopped being random.
