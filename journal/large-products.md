# The top ten of a large product of keys

The top ten of 200 facilities by 74,000 diagnoses has 14.8 million declared cells, and a scan held 8.4 million. So the query was refused.

| Option | Why, or why not |
|---|---|
| A hash table of the occupied cells, and a sampler for the empty cells that pass | The result can be made exact. But the table's size, its probes, the bytes between nodes and the number of draws all follow the number of occupied cells, and nobody has paid for that. Padding them to the number of rows is larger than the dense table at 60 million rows. Not built. |
| One pass for each strip of the first key, keeping the best so far | Memory is flat, so any product would do. But each pass reads every row, and so multiplies the price of time. The noise's key is a hash of all exact totals, so it needs a new sampler too. Not built. |
| **A dense table of up to 2²⁴ cells, under a `LIMIT`** | Chosen |

## The argument

1. **The result.** Every declared cell has a total, and every total gets its own noise from the same sampler as any query's. `HAVING`, `ORDER BY` and `LIMIT` read only the noisy values.
   So the result is not merely distributed as if every cell had noise: every cell has it, and an empty one can pass. The price does not depend on the number of cells.
2. **Memory and messages.** The tables, the partial results between nodes and the noisy copy have sizes that follow from the query and the schema alone. Their pages are all touched before any row is read.
3. **The scan's time.** A row of a wide measure is already priced at a miss to main memory. A table of 2²³ cells is 128 MiB, which is past every cache and TLB, so twice that adds no new kind of miss.
4. **Distinct patients.** A list's entry has 32 bits, for a group, a flag and the patient's low bits. Above 2²³ groups it keeps seven of those and not eight. There is still one entry for every row, and only the patient decides where it goes.
5. **The release's time** depends on noisy values, through the cutting of the ranked list. Those are paid for: the charge covers all cells, and not only the rows shown.

`HAVING` with no `LIMIT` keeps the limit of 250,000 groups. Its answer could list every cell, and to refuse it after the charge would waste budget. The refusal says to add a `LIMIT`.

## Memory

A second reader found the argument sound, and asked what becomes of a small node. A node already made only one such answer at a time, but it would scan for four other nodes at once, and add up results for any number.
Now it does one of each. Answering waits for relays and relays wait for scans, never the other way round, so the three turns cannot deadlock.

With 2.6 million rows on six nodes, the top ten of 14.8 million cells took 2 to 7 s on a busy machine. Under a huge cap, the counts of rows and of patients equalled DuckDB's.
The largest node's resident memory, garbage included, reached 1.2 GB after one job and 2.5 GB with nine at once. Stored columns may take half of a node, which leaves one of 4 GiB only 1.5 GiB.
So a node refuses, before any charge, a query of over 2²² cells unless it has 448 bytes for each. It knows only its own memory, so this assumes that the other nodes are as large.

The top ten of a sum was at first refused for 116 to 146 facilities. A table of running totals has a power of two of entries, so it doubles at 2²³ groups, while the bound on a program's memory rose evenly from there.
The bound now rises by the groups' slots at that point, and is the same as before at 2²⁴.

1,500 facilities by 74,000 diagnoses is still refused. The refusal says to keep fewer values with `WHERE`, and seven such queries cover them all.
