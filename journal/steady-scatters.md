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
