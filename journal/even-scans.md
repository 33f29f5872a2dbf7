# Even scans

## The problem

Over half of a node's time on the standard mix was delay. A week's count reads its rows in 30 µs, and then spun for 2 ms, and a mean for 15. The jitter is the shift times 20,000 to 100,000, and the shift was 27 to 230 ns.
Yet a row's own work is under a nanosecond. The rest of the shift pays for what one row *might* do: break a pattern of addresses, or make the processor guess a branch wrongly.

## The design

An *even* scan has no such address or branch. It is a node's own choice, as a [steady](steady-scatters.md) one is, so **no price changes.**

- It counts only by pairs, or by the lengths of whole runs, which it reads from fixed places. It has no scatter, no weighing of runs, no bitmap of codes, no index, and no test that is made from the starts of runs or days.
  The compiled program is checked for that, so a scan that needs anything else is not even.
- It works on all chunks of every tile. It makes a mask, with no branch, for the first tile and the last three, which are the only ones that can have another day's rows.

## The argument

1. **A window's instructions follow from its number of tiles alone.** Its addresses follow from that and from where it starts. No row's value decides either, and nor does the place at which a day or a run ends.
2. **That number is (rows + *u* + *v*)/8,192, rounded down, plus a constant,** for fresh uniform draws *u* < 512 and *v* < 8,192. So one more row moves a chance of 1/8,192 from some number of tiles to the next.
3. **So a row's shift is *e* = *T*/8,192, where *T* bounds a tile's time.** A day has no further shift. *T* is 2 µs, plus 0.3 µs for each plane that is read, plus four times the measured cost of the program's kernels.
   This shift can be measured, since it is the same for every row: a million more rows take a million times as long. The old one had to allow for whatever a benchmark could not resolve.
4. **The jitter follows [as for a steady scan](steady-scatters.md#the-argument),** with this *e* and *b* = 0. So the price and the proof's margin hold.
5. **A tile is small beside the delay: the jitter is never below 12*T*.** Let *p*₀ and *p*₁ be the delay's density, and the same a tile later. The two neighbours have mixtures of those whose weights differ by *q* = rows/8,192.
   Leave out the delays below 2*T*, where *p*₁ vanishes. The loss of the rest is then at most 0.96 of that of a plain shift of *qT*, by a numerical integral at the worst number of rows.
   What is left out has a chance of at most 4 × 10⁻¹⁷ for each of the patient's rows and each job, and adds to δ. That takes a tile to last all of *T*, and ignores *u*. At *T*/2 it is 4,000 times less. A convoy's delay is longer and steeper.
6. **The choice is public.** It follows from the query, the segments' layouts, the processor, and the estimates that choose a steady scan.

7. **The first segment's earlier days** decide where the window starts, and so whether it meets one more page: [0.1 ns](segment-format.md#time) for a row and a column. Those days have not paid, and a patient can have many.
   So the jitter has a further part, at which all such rows lose at most a sixteenth of the job's price for one day. They lost about a hundredth before.

### What is left

- **Set bits** slow a processor by [up to 0.7%](set-bits.md). For the patient's own rows that is within *T*.
- **A further page of a segment's planes** moves a scan as before, and is now hidden by a shorter delay. It can tell no more than the segment's padded size.
- **A row moves the start of its segment's later windows** by a chunk, with a chance of 1/512. That changes no count of lines.
- **The tile at which a window outgrows a cache** can cost more than the mean, if the same scan is repeated. That was not timed. For most jobs the floor of 12*T* is several times the jitter that the price needs.

A second reader found the need for 5's floor, which was 4*T* at first, and for 7. I had taken the delay to be Gaussian, and had counted the unpaid days for one row.

## Measured

`bench/rowtime -only 'an even'` times a million more rows from memory, on one busy Zen 5. These are nanoseconds for a row. Rows that differ took at most 0.05 more than rows that are alike.

| Scan | AVX-512 | Its *e* | AVX2 | Its *e* |
|---|---|---|---|---|
| A filtered count | 0.12 | 0.90 | 0.10 | 1.2 |
| A count by region | 0.12 | 1.1 | 0.20 | 1.7 |
| A mean in 36 groups | 1.3 | 5.2 | 4.8 | 14.5 |
| A filtered count by 520 codes | 0.93 | 4.5 | 2.9 | 10.5 |
| A median of 601 values | 0.98 | 4.1 | 3.2 | 11.4 |

A week's jitter in the standard mix fell from 581 µs to 87 and 109 for the two counts, from 1,611 to 61 for the count by diagnosis, and from 2,701 to 521 for the mean. Nearly all of those are the floor of 12*T*.

One node with six busy cores served that mix to 60 clients, with a vault. Each row is two replays in one sitting.

| | Jobs a second | A core's time for a job, ms |
|---|---|---|
| Without even scans, and nothing else changed | 316; 334 | 10.3; 8.9 |
| With them | 559; 827 | 6.9; 5.3 |
| Release 0.5.0, in a quieter sitting | 692; 619 | 7.8; 8.7 |
| With them, in that sitting | 1,158; 1,391 | 4.5; 3.7 |

In the cohort mix, delays fell from a third of a node's time to a sixth. Most of the rest is its median of 4,365 bins and its top codes, which have too many cells for pairs. At the peak those now wait longer, up to 5 s, since more short work passes them.

## The tail at the peak

With 160 clients that never pause, the standard mix's median fell from 85 ms to 35, and its p99 just after a load rose from 250 to about 500. I first blamed the builds of slabs. But after they had ended the p99 was still 370 to 500.

The tail is the mean by two categories, which is a quarter of the jobs. With AVX2 it is even only for a week, so it keeps 3 to 12 ms of jitter, and rides in convoys of 30 to 90 ms. The other three queries used to wait in such convoys too.
Now they pass, and their clients come back sooner, until most clients wait for a mean. On one busy node of four cores with 50 clients, the others took 35 to 58 ms at the median. A mean took 160 for a month or less, and 300 to 650 for more.
The mean wait of all jobs is the number of clients over the rate, whatever the order. So at the peak this p99 can fall only if the median rises again, or the rate does.

| Option | Result |
|---|---|
| A convoy queues for cores with the claim of all of its users, and not of one | No gain in three runs side by side: a p99 of 762 to 888 against 672 to 979, at equal rates. |
| A quicker even sum for AVX2, on bytes and not on planes | By calculation it takes 1 ns a row in place of 4.8, and saves a mean a quarter of its time. Not built. |

## Wrong guesses and other options

A wrong guess: I first counted all of an even scan's work against it. A count runs by pairs in either way, so the widest counts kept their long delays for nothing.

| Option | Why not |
|---|---|
| Spin until a public deadline, and add a delay only after an overrun | Whether it overran is a test of the rows with no noise. Making that gradual takes a margin of as many jitters as the delay has. |
| Scan whole padded segments | Their sizes are noisy, but nobody has paid for them. |
