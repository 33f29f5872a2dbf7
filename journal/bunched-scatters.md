# One fence for sixteen rows

## The problem

The delays of plain scans were 22% of a node's time on the cohort mix. Medians had 56% of their jitter, and top codes 18%. Both are [steady scatters](steady-scatters.md), whose row pays 25 ns.
Nine of those are the row's own fence. The fences also took 2% of the node's time, and up to 46 ms of one scan of top codes.

## The design

A stray row is slow because the processor guesses which reads follow which writes. The fence after each row leaves nothing to guess. So does this order, for a *bunch* of 16 rows:

1. Read all 16 slots.
2. Compare all 16 with each other, in vector registers, to count the rows that share each slot.
3. Write each slot's whole sum. Rows of one slot write the same number.
4. Wait at one fence.

A steady scan is *bunched* if it has a filter, and all of its measures are counts or histograms. It is a node's own choice, as before, so **no price changes.**

## The argument

[The argument for steady scatters](steady-scatters.md#the-argument) stands, with a row's 25 ns replaced by 12.

1. **No read of the table is issued while an earlier write's address is unknown.** A bunch's reads come before its own writes, and after the fence that ends the bunch before it. That is what the fence after each row gave.
2. **No branch follows a row.** The comparisons take the same instructions for any slots.
3. **A row adds a sixteenth of a bunch.** With a filter, rows go through [a queue whose start is secret](failing-rows.md#time) and uniform modulo 128, and so modulo 16. Each later tile also begins with a fresh number of
   empty entries, below 16. So how one tile's rows fall into bunches is independent of all other tiles, and one more row changes nothing in the law of other windows' times. In its own window it passes one row on
   from each tile to the next, as in any scan. A scan with no filter has no such queue. There one row could move all later ones out of step with their bunches, so it keeps a fence for each row, and its 25 ns.
4. **A row can also make its bunch wait for one read,** from the core's second cache. That is 4 to 7 ns with a miss of the first address cache, by the processors' manuals, and the bunch's other work hides a part of it.
   A table of over 256 KB still pays 20 ns more, for the shared cache.
5. **The table is kept as warm.** A batch of 128 rows takes a quarter as long, and reads a 128th of the table in place of a 32nd. Each tile still reads a quarter of it.

### A second reading

Point 3 first had only the queue's one secret start. Then the rows before the added one and those after it each have the same law as without it, but not their sum, since one phase decides both. If pairs of stray rows
were quicker within a bunch than across two, a million of them would have made that visible. The fresh draw for each tile is the mend, and costs 15 ns a tile.

A further reading found no hole after that mend. On real nodes, 560 filtered counts with 60% equal keys were right within their noise, and profiles showed that some were bunched.

## Measured

One row in 128 went to a random slot, among rows that repeated 1, 2, 16 or 17 slots or were all random. A stream of 128 KB passed through the cache before every 8,192 rows. These are the greatest of those five cases' medians,
in nanoseconds, on one busy Zen 5. Both loops read a 32nd of the table for each batch.

| The table | A fence for each row: a row; a stray one's excess | Bunched | It now pays |
|---|---|---|---|
| 2 KB | 8.0; 8.8 | 1.9; 0.5 | 12 |
| 32 KB | 8.8; 3.9 | 2.0; 0.5 | 12 |
| 256 KB | 12.5; 5.0 | 3.4; 0.6 | 12 |
| 512 KB | 12.4; 6.9 | 4.3; 1.4 | 32 |

So the price is at least three times what was seen, where the old one was 1.5 times. **No other processor was tried.** The loop needs only AVX2, and is the same with AVX-512.

## What it gains

By calculation a median's jitter is 0.54 of what it was, and that of top codes 0.77. On 200 machines the delays of plain scans fell from 13.9% of a node's time to 8.1%, and their fences from 3.4% to 0.7%.
