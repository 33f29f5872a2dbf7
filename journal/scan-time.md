# Paying for a scan's time

## The problem

A job at ρ = 10⁻¹² could be repeated without end, so any time that followed the rows could be averaged out. Three queries showed it
at `1f58b1b`: an empty day took 51 ms and one row 227, a row that passed a test took 50 µs, and an outlying code took 1.5 ms. Each
multiplied a small effect by hundreds of passes. Our timing check had missed them, because it only compared rows that did and did not
match a filter, on blocks of one size.

## Steps

A price must cover the largest change that one row can make. If that is a whole tile, of 3 to 15 µs, the standard mix's mean would pay
ρ = 0.002 and a long filter 0.02. So the steps had to go before a price was of any use.

| Option | Why not, or what it costs |
|---|---|
| Always scan whole tiles | The step stays, at every 8,192nd row. |
| Spin for the rest of the tile's time | The estimate's error is a step again. |
| Pad each block by a secret, fixed number of rows | It hides the count for good, but gives it away with a chance of 1 in 8,192. |
| Hold replies for a random time | A second request still sees the core fall idle. |
| **Round the number of tiles at random** (kept) | Half a tile's fixed work for each block, and one for each scan. |

One uniform draw is not enough. At its edge, one more tile is possible with the row and impossible without it, once in 8,192 scans.
The sum of two draws makes that edge about 10⁻⁸. Chunks and flushes use one draw: a chunk is far below the jitter, and a flush comes
once in 57,000 rows or more.

On 16 cores the scans of five workloads took 1% to 10% longer on the mix, and 0% to 17% longer on the others, in three runs
(`fa629f1` against `1f58b1b`; runs of one commit differ by as much).

Reading the code for steps found more than the three that were known: the flush of a table that might overflow, the last 127 rows of a
scatter, which all went to one copy, pages that were first touched by a row, each doubling of the patients' hash table, and the
decision to borrow another core. Two gauges also gave row counts: the memory of patients, and the Go heap's limit, from which the blocks' exact
size had been subtracted.

## Passes

`SUM(cost * age)` was a sum of `cost` for each age. A statistic's parts are disjoint, so they are now the buckets of one measure. The
first query above went from 340 passes to 4, and from 450 MiB that nothing reserved to under 16 that are reserved. The measures are joined after
the statistics are fixed. Joining them while planning could have changed which statistics count as equal, and so the noise of jobs
that were already charged.

## The price

I first meant to charge 160 ns for every pass with a key. A count by region at ± 100 would then have cost 5% more, and 11% with a
few conditions. A small table is no excuse by itself, as the planes push its rare slots out of the cache. Reading a quarter of it
in each tile keeps it there, so such a pass pays for 5 ns, and that count cost 0.1% more, or 3% with the conditions.

`epsilon` keeps its charge and gets a little more noise, as `rho` does, so that jobs which filled a cap exactly still do.

## The jitter was not there

The price first assumed that nobody can time a job to within 50 µs, since the best observer had managed 58. A model that wrote none of the code then built
better ones, on a machine with a load average of 13 to 90. A quiet machine can only help them.

| Observer, for a count | Jitter for each job |
|---|---|
| One batch of 1 to 1,000 jobs, timed as a whole | 80 µs or more |
| The order of a batch's lines | It showed nothing of a difference of 30 µs |
| The gaps between the replies of jobs that one commit charged, by the kernel's clock | 38 to 48 µs by ranks. On one core, four gaps in ten lay within 22 µs of each other. |
| `ration_job_stage_seconds`, read before and after a job | 24 to 41 µs |

The gaps leave out the sync and the network, which were most of what the others saw. So the noise has to be added, and not assumed.

| Option | Why not, or what it costs |
|---|---|
| Assume 5 µs | A hundred times the price: a count with two conditions at ± 100 would cost 2.9 times as much. It is still an assumption. |
| Sleep before the reply | A second request sees the core fall idle. |
| Spin with a deviation of 50 µs in every scan | 175 µs a scan, where the smallest job takes 370. |
| **Spin as little as 1% of the charge pays for** (kept) | A count at ± 100 costs 1.0% more than in 0.2.0, and 1.2% with two conditions. That count spins 224 µs, 105 at ρ = 0.001, and 33 at 0.01. A scan that reads only totals does not spin. |

On 4 busy cores and 6 million visits, the mix peaked at 1,792 and 1,869 jobs a second before, and 1,478 and 2,190 after, which decides nothing.
A share of 4% would halve the spins. Budget is scarcer than cores, so it stays at 1%. Afterwards the gaps' jitter for the cheapest count was 125 to 227 µs.
The most jitter was 50 µs in those runs. With the larger shifts below, that refused the mix's three-year means at ρ = 0.001 under `days_per_year: 24`, so it is 64.

## Steps that a client could not resolve

`bench/timing` would show a leak of 5 µs at best, and the price is for 15 to 500 ns. So it could not have found the price too low. `bench/rowtime` times the
scan alone, and found these.

| One more row | Took, ns | Paid for | Cause and cure |
|---|---|---|---|
| On a day of 0 or 448 rows, under 400 pairs of conditions | +4,051; −5,291 | 100 | Small blocks' planes straddled cache lines. They are now widened in memory. |
| On an empty day, for distinct patients | +7,982 | 490 | A set's first entry. Sets now get a random number of blank entries, which also blurs the size of what is sent. |
| The 8,192nd, when it moved many runs' ends into the next tile | −1,821; −616 | 235; 115 | Scratch grew with the ends in a tile. |
| The 8,192nd, for a plain count | −33 | 15 | Every tile that was not full built a mask. Now one does, in every block. |
| The first of a chunk, with keys or long lists | +121; +238 | 65; 80 | Not found; the planes move in the cache. The price now covers it. |

No client showed any of them, as the slow queries' own jitter was 1.5 ms or more on that machine.

## What is left

- How far a row moves a scan is an estimate from two processors, not a proof. `bench/rowtime` has run on one of them, with warm caches.
- One spin in 4,000 is cut to nothing. Borrowed cores do not spin, and what a probe can tell of each one alone was not measured.
- Jobs that 0.2.0 had queued keep their price, with no part for time. They get the most jitter.
- Whether a node has room to keep a block in memory depends on its size.
