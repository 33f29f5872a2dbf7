# Shorter delays at the same price

## The problem

With lanes in the nodes, 47% of a node's time on the cohort mix was the delay of its plain scans. A median scans for 3 ms and then spins for 190, and the top codes for 4 and 94. [Lanes are slower still](set-bits.md#plain-scans-that-count-rows-stay-out-of-lanes) for those two.
Nearly all of their shift is the price of [a stray row](failing-rows.md#a-second-reading): 100 ns for each of 16 rows in the median, and 500 ns for each of two in the top codes, whose table is not kept warm.

**No price changes here.** A new price would change the noise that an offer buys, and so retries, free answers and what a node of the last release expects. Instead a node runs a scan so that a patient moves it less, and shortens the jitter in proportion.

## Steady scatters

A *steady* scatter has a fence after each row. The processor then begins no read before the last addition has its address, and has nothing to guess. Of 8,192 rows in one slot, 16 were moved at random, on a busy Zen 5:

| The loop | A row takes, ns | A stray one takes this much more |
|---|---|---|
| As it was | 0.4 to 0.5 | 25 to 41 |
| A fence after four rows | 2.9 to 3.3 | 21 to 24 |
| The same, with four copies of the table | 2.3 | 2 |
| **A fence after each row** (kept) | 8 to 10 | 1 to 6, for 512 to 131,072 slots |

So the cause is indeed the processor's guess. Most large tables have no copies, and scans of small ones have too many rows for their delay to be worth a fence.

1. **A row of a steady scatter pays 25 ns,** for its own time and for where it goes. Tables of up to 512 KB are kept warm. Over 256 KB they may be in the shared cache, which adds 20 ns.
2. **Slow rows don't let a table cool.** Each batch of 128 entries also reads a 32nd of it, so it is read as often as before. That is the same for each batch, so [the queue's secret start](failing-rows.md#time) evens it out, and it is in the 25 ns.
3. **A steady scan counts only by such scatters, or by pairs,** which take no address from a row, and are chosen only if they cost less. It never counts by runs, whose worst row had needed the old price.
4. **A scan that counts patients, or sums very wide codes, is never steady.** Nor is any on a processor for which there is no such loop.
5. **The choice is public.** A scan is steady if that saves more delay than its fences should take. The estimate uses the query, the schema, the size class, the loaded days and the bound on the patients' numbers.

## Limits on a patient's rows

The shift is for a day with all *m* = `rows_per_day` rows. But `rows_per_year` and `rows_per_patient` allow only *R* rows in the range, and they [hold in every state of a bucket](rows-per-year.md#why-every-bound-still-holds).
A scan reads one state of each bucket, and a patient is in one bucket. A repeated scan may read another state, and [pays by itself](repeated-scans.md).

## The argument

The job has paid *p* = *n*·(*d*/*s*)²/2 on each day, for the shift *d* and the jitter *s*. In this scan let a row move the time by *e*, and a day by *b* more. A patient with *k* ≤ *n* days then moves it by at most

  *D*(*k*) = min(*mk*, *R*)·*e* + *k*·*b*.

The node takes the jitter σ*s*, where σ is the largest *D*(*k*)/(√(*nk*)·*d*).

1. **The price holds.** The patient loses (*D*(*k*)/σ*s*)²/2 ≤ *nk*·(*d*/*s*)²/2 = *k*·*p*.
2. **The proof's margin holds.** They move the time by *D*(*k*)/σ*s* ≤ *n*·*d*/*s* jitters, which is what the planner bounded.
3. **Two values of *k* are enough.** *D*(*k*)/√*k* rises until *k* = *R*/*m*. After that it is *Re*/√*k* + *b*√*k*, which has no maximum inside a range.
4. **With running totals,** *n* and *s* are [those of the days that are read](convoys.md#less-delay-for-days-that-come-from-totals). A total is built as before, with its own jitter.
5. **Two histories with the same days** each differ from none by at most *D*(*k*), so the factor of 4 stands.
6. **A convoy** needs only 1 and 2 of each of its scans.

## The price, measured

`bench/rowtime -only steady` times a lone row in a whole scan, with its own time. These are medians in nanoseconds, on one busy Zen 5, with `loneRows` set to 32. With its usual 256 they were −3 to 21, with errors of up to 45. `GODEBUG=cpu.avx512bw=off` chose the second column.
The plain Go kernels have no steady scatter. **No other processor was tried,** and Zen 3 had the slowest stray rows.

| The table | AVX-512 | AVX2 | The measure pays |
|---|---|---|---|
| Counts, up to 256 KB | 10 ± 5 | 14 ± 4 | 25 |
| Counts, 512 KB | 20 ± 6 | 12 ± 6 | 45 |
| Sums | 3.5 ± 0.5 | 8 ± 2 | 25 |

The first runs gave 47 to 131 ns, and I thought that the fence had failed. But two segments with no lone row at all differed by 76 and 117. The benchmark scanned one of the two just before it timed either, so the other was colder by 0.1 ns a row.
It now has a third for that. The earlier figures for stray rows came from the same benchmark, so they may be too high.

## What it gains

The cohort mix ran as [before](slabs-in-nodes.md#what-was-measured), on a machine with 35 to 250 runnable threads, some on the same cores. So the processor's time says more than the rates do. Each row is one sitting.

| Build | Jobs a second | p99, ms | A core's time for a job, ms |
|---|---|---|---|
| Before | 86; 86 | 1,413; 1,445 | 39; 36 |
| | 77; 78 | 1,601; 1,689 | 39; 36 |
| After | 145; 70 | 652; 1,389 | 24; 25 |
| | 110; 113 | 865; 876 | 24; 24 |
| | 64; 128; 95 | 746 to 1,667 | 30; 26; 27 |
| DuckDB, on four other cores during the last | 29; 33; 38 | 1,139 to 2,127 | |
| After, offered 65 a second | 61, as 5% got 429; 66 | None; 1,068 | 27; 29 |

Of 500 answers that were compared with the exact ones, none was wrong. **The p99 of 300 ms is missed,** and three times DuckDB is met in one run of three. The two changes were not timed apart. By calculation, these are their parts of the old jitter:

| | Steady alone | The limits alone | Both |
|---|---|---|---|
| A median of a month | 0.27 | 1 | 0.27 |
| A median of one or three years | 0.27 | 0.56 to 0.59 | 0.15 to 0.16 |
| Top codes | 0.11 | 1 | 0.11 |

Delays are still a third of the node's time. Most of that should now be jobs whose shift is small, and whose narrow slice buys a long jitter. The standard mix is of that kind, and its scans have too many rows for a fence.

## Fuller convoys, which are not kept

A convoy leaves whenever there are fewer convoys than cores. I built two stricter rules. In both, a class with no convoy under way still gets one at once.

| A further convoy leaves | The cohort mix, ms of a core for a job | The standard mix on three nodes and eight cores, likewise |
|---|---|---|
| As it is | 23.5; 24.6; 24.3; 24.3 | 12.6; 13.7; 12.7; 12.9 |
| If a core is idle, or it has nine riders | 23.0; 23.3 | Not taken. One job waited for 21 s, and I don't know why. |
| If it has (4*u*/*c*)² riders, where *u* convoys are under way on *c* cores | 23.0; 22.0 | 11.5; 12.7; 16.1; 15.0 |

Those gains are within what the machine's other work did to equal runs. With 16 clients a convoy can't be large, and one convoy of each class, back to back, already keeps a core busy. The second rule is a few lines, and is worth trying on an idle machine.
