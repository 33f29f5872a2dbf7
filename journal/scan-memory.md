# Waiting less for memory

## The problem

After [the first round](scan-speed.md), long filters and all aggregates ran at 1.3 times release 0.2.0, against an aim of 2, and no totals serve them.

Figures are nanoseconds a row and core, for scans alone, on 10 virtual cores of a shared Zen 5 machine. Runs differ by 15%, so variants took turns in one
process, query by query. "AVX2" is the same processor with AVX-512 turned off.

## The limits

| | Long filters | All aggregates | Varied |
|---|---|---|---|
| From memory, AVX-512; AVX2 | 0.70; 1.06 | 0.69; 1.00 | 0.96; 1.25 |
| The same blocks over and over, in the core's cache | 0.27; 0.49 | 0.49; 0.75 | 0.73; 0.95 |

A plain loop on all ten cores read 8 to 30 GB/s on each, and 14 over time. Long filters read 5.2 bytes a row, so memory allows 0.37. The other two are
bound by instructions. A scatter of counts takes about 1.2 cycles a row on a core that is alone, which is the rate of its stores.

## Sharing reads

| Design | Long filters | All aggregates | Varied |
|---|---|---|---|
| A wide scan follows the blocks that any core has just read (`a706cf8`, replaced in `281a2b5`) | 3% to 7% faster | 0% to 4% | 4% to 9% |
| **It follows those that its own core has just read** (kept) | 7% to 10% | 1% to 6% | −3% to 8% |

That is with 20 and 60 clients that never pause. I expected twice the speed on long filters from the first. But virtual cores lie on several dies, with a cache each: a
block that four cores read in turn cost each 0.53, and one that a core read four times 0.29. Only a third of reads are shared, because the last 10 ms of a scan
run without taking turns. A list of 40 blocks shared over half, and was no faster. Running others' jobs in one job's turn would share more, and let one user spend another's time.

## Fetching ahead

| Change, each on top of the last | Long filters | All aggregates | Varied |
|---|---|---|---|
| Before, AVX-512; AVX2 | 0.60; 0.83 | 0.67; 0.94 | 0.89; 1.19 |
| Planes are fetched in the order of their addresses | 0.52; 0.82 | 0.65; 0.91 | 0.88; 1.15 |
| The circuit fetches too, a share that suits its time | 0.50; 0.70 | 0.63; 0.88 | 0.84; 1.13 |

Fetching nothing is 20% to 90% slower. The hints T1 and T2 were as good as T0, and NTA was worse.

Fetching the next block's first tile during a block's last (`51dee82`, removed in `9bd3877`) gained 0% to 9%. But a last tile of 8,191 rows hides that fetch, and
one of no rows does not, so by reasoning the 8,192nd row would move the time by up to 2 µs, six times what a job pays for.

## Instructions

| Change | Gain by itself |
|---|---|
| AVX2 skips the empty rows of a quad of pairs. A plain sum used one row in four. | Pairs fell from 8.4% of all aggregates to 4.5% |
| AVX-512 has a loop for a quad of one row | Pairs fell from 14% to 11% |
| Squares of up to 12 bits are added as half words | Adding lanes fell from 8.0% to 4.2% |
| A percentile's buckets are shifted into place (`8c0ce3b`) | A median of `cost` takes 218 instructions for 447, and 0.95 for 1.48 with AVX2 |
| A slot's sum and squares are added as one vector | That scatter takes a quarter less, which is 3% of varied queries |
| A scatter of counts without the arithmetic for copies | Nothing, and not kept |
| The compiler reuses its lists, and a node that reads no rows compiles nothing | A count by region compiles in 4 µs for 9, and 3 kB for 14 |

Masks moved from the circuit into decoding at the same time as the empty rows and the half words. Together those three took all aggregates from 0.60 to 0.50 in the cache, with AVX2.

Worked out and not built: a second count in a sum's word, which would save 2% of varied queries, and a kernel that squares without ordering rows, for 5% of all aggregates.

## What is left

A node that is full of varied queries spends 66% of its time in scans: scatters 31%, the circuit 10%, decoding 8% and pairs 4%. Noise and the answer take about 6%, and the jitter
that a job [pays for](scan-time.md) about 3%. The one large saving is to skip the rows that fail a filter, which are most of them. A job's time would then follow its count.

In whole jobs, long filters reached 1.4 to 2.3 times release 0.2.0, and all aggregates 1.2 to 1.7, so **that aim of 2 is missed.** Totals do not
mend it: five runs of all aggregates in a row, 80 seconds in all, went from 1,278 to 1,332 jobs a second, since thousands of kinds each see too few wide jobs.
A lone week takes about 4 ms against an aim of 3, and its scan is 0.03 to 0.15 ms of that.
