# Column layout and the scan engine

## The problem

A job of the standard mix reads about 6 million rows, and may not use a cached result. At 5,000 jobs a second on 8
cores that leaves 0.2 to 0.25 ns a row, less than one processor cycle. No loop that touches rows one by one can
do that, so the layout decides the product's throughput.

All figures are from one 32-thread Zen 5 virtual machine, on 60 million synthetic visits in 1,095 distinct blocks.
It was never idle (load averages of 20 to 300), so differences under about 20% mean nothing. They should be taken
again on a quiet machine.

## The layouts

**Bytes** (commit `88c317b`, which `baseline` carries; removed in `ad9b11f`). Each code in 1, 2 or 4 bytes, and
branch-free Go loops over batches of 1,024 rows. It was written to be right, and was not tuned.

**Planes** (`ad9b11f` with `mostRunCodes` set to 1). One vector for each bit of a column.

**Planes and runs** (kept at first; see [Two orders](#two-orders)). The same, with rows sorted by the widest category, which is stored as run lengths.

| Nanoseconds a row, one core | Bytes | Planes | Planes and runs |
|---|---|---|---|
| Bytes stored a row | 24.0 | 17.8 | 16.6 |
| Count, two predicates | 5.9 | | 0.19 to 0.25 |
| Count by region | 5.4 | | 0.26 to 0.29 |
| Average by two columns | 17.8 | | 1.15 to 1.33 |
| Count by diagnosis | 5.7 | 0.46 | 0.11 to 0.13 |
| Average by diagnosis | | 1.00 | 0.49 to 0.51 |
| Variance by diagnosis | | 1.37 | 1.40 to 1.66 |
| Count by three keys | 9.6 | | 0.49 to 0.70 |
| Median cost by payer | 26.6 | | 0.95 to 1.02 |
| The mix, first and second sitting | 8.5, 9.4 | 0.49, 0.53 | 0.49, 0.35 |

Planes beat bytes 17 to 27 times on the mix. Sorting wins clearly on the shapes that it touches and in size, but
on the whole mix its gain (0.09 ns by arithmetic) is within this machine's noise. It makes a scatter by diagnosis
slightly slower, because that column's planes must be rebuilt from the runs.

**The target of 0.2 ns was missed.** Timing short stretches and taking the fastest twentieth, which approximates
a quiet core, gives 0.14, 0.18, 0.75 and 0.06 for the four shapes: 0.28 on the mix. Memory alone allows 0.18, since
the mix reads 2.1 bytes a row and one core got 12 GB/s. Two thirds of the time goes to the average by two columns.

## Counting

Nanoseconds for 512 rows, in the cache, best case:

| Kernel | AVX-512 | Go |
|---|---|---|
| One gate, loaded and stored | 0.6 to 0.9 | 5 |
| 16 pairs of AND and population count | 4.1 | 76 |
| Decode 8 / 16 / 24 planes | 26 / 33 / 49 | 620 |
| Scatter a count | 142 to 206 | 250 |
| Scatter a count and a sum, packed in one word | 165 to 277 | 410 |
| The same with squares | 300 to 410 | 660 |

So pairs win up to about 700 or 1,200 pairs, for counts and sums, and scatter wins beyond. The mix's average has 36
groups times 24 planes, and both took 0.62 ns a row in the cache. Those figures are the cost model.

Splitting a key's bits between the two sides of the pairs lets 200 facilities cost about 30 masks rather than 200.

## What I tried, and got wrong

- **I expected the processor to be the limit.** For few groups it is memory: a filtered count takes 0.04 ns a row
  from the cache and 0.13 from memory. A plain `SUM(cost)` reads 2.9 bytes a row and DuckDB's is nearly as close to
  the limit, so five times DuckDB is out of reach there.
- **Prefetching in bursts doesn't overlap.** The mix's average took 1.44 ns a row with no prefetch, 0.97 to 1.35
  with a few planes between kernel calls, and 0.79 with one line fetched in each turn of the kernels' own loops.
  The hints T1, T2 and NTA were no better than T0. Fetching only a plane's first line, or every second one, was worse.
- **Fetching a tile earlier** for the light shapes measured no different, and was dropped.
- **Huge pages** under the blocks gave 5% to 20% on the mix's shapes.
- **Runs, one plane at a time,** lost to scatter for sums (0.98 ns a row for an average by diagnosis). A kernel that
  weighs all the planes at each run's end took 0.42.
- **One lane for slot and value** saves a decode: 0.77 to 0.71 for an average by facility. I had hoped for more. The
  scatter itself, at about one store a cycle, is most of what is left.
- **Distinct patients** took 19 to 43 ns a row on one core whether entries were appended to their part or batched
  in a small buffer first (`f35af48`), and with 512 parts or 1,024. The plainer code stayed.
- **Long lists** on a wide column take several gates for each value, so past 128 values the code is looked up in a
  bitmap. That loop is plain Go, and only 1.4 to 2.4 times as fast as DuckDB.

Worked out on paper and not built:

- Byte dot products (VNNI) for sums over a few dozen groups: about 0.56 against 0.62 once decoding and masks are paid.
- Carry-save adders in the pair kernel: 42 operations rather than 48.
- Sorting by the narrow categories instead. The average would fall to its memory bound of 0.45, and the count by
  diagnosis would rise by as much.
- One pass for many jobs. It saves memory traffic and not counting, so it would help only the two light shapes, a
  quarter of the mix's time, and it would make a job's time depend on other people's jobs.
- Fetching the next block's first tile, a seventh of the data, which needs the caller to name that block.

## Time must not tell what matched

The usual fast scan skips: it drops failed rows early, or sends them to one spare slot. Both change the time. Here
a failed row adds 0 to its own slot, and runs are walked whatever the filter says of them. Distinct patients were
the exception at first, and [distinct-patients.md](distinct-patients.md) tells how that ended.

A cell used to travel as a varint, so a reply's size grew with the logarithm of its counts. It now has the width of
its largest possible value. With a control of two equal variants, no shape's time differs measurably between no
row, one row and half of them matching (`docs/storage.md`).

## Two orders

The average by two columns was two thirds of the mix, and all of that was arithmetic: 36 groups times 24 planes.
Sorting by the narrow categories turns each group into a few runs, so it takes 24 counts a chunk instead of 864. But
one order can't serve both it and the count by diagnosis. So a block now has two.

| One core, AVX-512, load average 60 to 380 | One order, by diagnosis (`8ac53cd`) | A full second order, by the narrow categories (`eda9799`) | Main order narrow, small side order by diagnosis (`ea447c4`, kept) |
|---|---|---|---|
| Bytes a row | 16.6 | 24.1 | 19.6 |
| `mix-average`, ms, each beside the first column's code | 56, 67 | 36 | 35 |
| The mix, ns a row, likewise | 0.46, 0.56 | 0.35 | 0.34 |
| `average-diagnosis`, ms | 35 | not timed; the same code as the first | 52 |
| Long filters, ns a row | 0.88 | likewise | 1.38, and 1.19 with the instruction below |

The last column's benchmark also keeps its blocks on huge pages, as a node does and the others' did not, which
flatters it by 5% to 20%. In a quieter sitting, with all the changes below, the first and the last gave 0.43 and 0.32
on the mix (2,562 and 3,620 jobs/s on 8 cores), and 0.63 and 1.05 on long filters.

The full second order lost nothing in speed, but it broke the target of 20 bytes a row, which I had overlooked.
Swapping the roles keeps the mix's gain, because the count by diagnosis needs few other columns. The price is paid by
scans that combine diagnosis with a number or with facility: they read its 10 planes, where they had runs.

Not built: shorter patient hashes (at 48 bits, 150 million patients have about 40 collisions, so counts would be
wrong), and deriving the second order in memory (the target is about memory). Carry-save adders come to 2.5
operations a pair against 3, on paper, which is little beside removing the pairs.

- **I measured only AVX-512, and made AVX2 slower.** Its kernel for runs was the Go one, which drops the planes
  that it is asked to fetch. The mix went from 0.72 to 0.93 ns a row there, and to 0.35 with a kernel in assembly
  (0.60 in a later sitting).
- **The mix now waits for memory.** The average reads 5 bytes a row in 25 ms at best, which is 12 GB/s. Eight ways to
  prefetch took turns in one process. None at all was 12% to 28% slower. Fetching inside the circuit's loop gained
  about 10% on the light shapes and lost as much on the others, so nothing changed.
- **Looking narrow columns up in registers** (`4a2dd0d`, removed in `66e5773`) lost to gates: 1.58 ns a row on long
  filters. Decoding the planes took three times as long as the lookup. On wide columns the vector gather stayed, and
  took `thousand-costs` from about 200 ms to about 70.
- **A sorted key in the middle of a slot** left most of the cache's sets unused, as its bits hardly change within a
  tile. Putting it first took `count-facility-sex-age` from 122 to 48 ms, side by side.
- **A choice as one instruction,** where it had been three gates and their loads and stores, took `bands` from 122
  to 69 ms.

## Why the scan is not protobuf

Its filters are a graph with shared nodes, so a protobuf form needs a table of indexes and a conversion each way.
A numbered stream of varints is about as much code and builds no messages in between. The two were not timed.
