# Running totals on segments

## The problem

Scans were 57% of a full node's time on the standard mix, and four fifths of their rows belong to jobs of a year or more. Those scans wait for memory: the mix reads 2 bytes a row, or 12 MB a job.
No kernel can change that. Dashboards have the same trouble, since their panels repeat a few forms of question with other constants, often over three years.

Commit `c547455` had totals for day blocks, which [were not released](unreleased-work.md). Its `journal/running-totals.md` weighs the kinds of total. This is the same kind, with simpler rules for keeping them.

## The design

A *total* holds a scan's measures over a *stretch* of 112 or 28 days, with no filter. It has a cell for every combination of codes in the columns that the scan's filters and keys read, and
each cell adds up all rows whose codes are at most its own. A range on a column is then the difference of two cells. So one total serves every scan with those columns and measures, its *kind*, whatever the constants.

A total is a copy in one node's memory, of the buckets that the node scans together. It is never stored or sent, and a node that lacks one reads the rows.

**Rent or buy.** Each kind counts the time that its scans have lost for want of totals. Once that covers the cost of one, the next scan builds its newest missing stretch, in place of its own pass over those days.

## Why every count is right

1. A total is named by its dataset, table, revision of the schema, buckets, kind and days, and by the version and history of the last load of any of those days.
2. [A load changes rows only on its own days](segment-store.md#why-every-count-is-right), and an erasure is a load. So that name fixes the rows.
3. A scan uses or builds a total only if that last load is no later than its own pin. The stretch then has the same rows at the pin.
4. It does so only under the newest revision. So no row has a value that the total lacks a cell for.
5. A total is kept only if all of its buckets were read. A scan with totals answers for all of its ready buckets or for none, so no bucket is counted by a total and again by another node.
6. A day that is lost fails the scan as before, even if a total has it.

## Time

1. **Which totals exist follows from requests, loads and the schema.** Costs are estimated from the size class, and never from a count of rows. The room for totals is counted apart from that for rows.
2. **Reading a total takes a time that no row can move.** The cells that are read follow from the query. Their values are only added and subtracted.
3. **A total is built only by a charged job, from days that it paid for.** That pass replaces the job's own pass over those days, so each row is still read once.
4. **Building has a wider delay.** A row's cell may be anywhere in 64 MiB. So building has a shift of its own, with a read of memory for each word of the cell, and its jitter is the job's times the ratio of that shift to the scan's.
   A patient's day thus moves either pass by no more jitters than were paid for. The two passes divide the patient's days, which is [the case of many delays](../docs/privacy.md#why-a-delay-is-worth-its-price).
5. **Building has no steps of its own.** Its tiles are those of any window. Every page is written before the first row is read, and the running sums take the same work for any rows.
6. **A total appears only after that delay,** and the job holds its claim to the stretch until then. So no other request can see when the rows ended.
7. **A long delay is part of the cost.** A job whose jitter is large finds building dear, and leaves it to others. Building keeps its core through its rows and its delay alike, so its pauses show nothing.

**What this shows.** A quick scan tells an analyst that others have lately asked many wide questions about the same columns. It shows no constant, and nothing of the rows.

## Measured

On 16 cores of a Zen 3 machine, a job of the mix took the nodes 1.9 to 2.1 ms once totals were built, and 3.1 to 3.6 ms in release 0.3.0. [The manual](../docs/performance.md#peak-rates) has the rates. Those runs include
the round's other changes, which are small for the mix. By the profile of a busy Zen 5 machine, totals alone took scans from 57% of a node's time to about 30%. A node then had 370 MB of totals, and was still building.

The same 2 million visits were loaded at once, and by 1,100 nightly appends. Over three runs of the mix and two of varied queries on each, every value was checked, and none was wrong. The nightly dataset's jobs took 1% to 18% longer, on a very busy machine. Through psql, 400 wide counts of one form built totals, and all equalled DuckDB's.

## What went wrong

- **I let the builder take turns like any scan,** though the first design had already found that it starves. In a burst of dashboards on fresh nodes, jobs of up to 90 days had a p99 of 8.5 s. Building now keeps its core, on at most a quarter of the cores.
  Timed in turn, that took the p99 from 2.7, 8.9 and 2.4 s to 1.6, 5.0 and 2.2 s, so the aim of 1 s is still missed there. Narrow jobs probably wait for places in the window that wide ones hold.
  Half of the cores may now build. In three pairs of runs on a quiet machine, that took the p99 from 8.8, 5.7 and 6.8 s to 6.7, 5.0 and 4.4 s. I don't know why both sets are worse than the earlier one.
- **Small data buys totals that it has no use for.** Estimates may not follow the rows, and the first size class reaches 128 million. So those 2 million visits got 270 MB of totals on a node, which is several times the rows' own size.

## Not built

| Option | Why not |
|---|---|
| Counting losses for each stretch, as the first design did | All ten stretches of a kind come due at the same moment, and rare kinds fill the list. One count for each kind spreads the building out. |
| Totals of each segment | The mix's mean has 3.3 million cells, and a segment 300,000 rows. Only its three counts would gain, which are 35% of its bytes. |
| Large totals of 28 days | They would be seven times the planes that they replace, for 6% of a job by calculation. |
| Totals of single days | A week's rows take about as long as compiling its scan. |
| Shared scans | [They need a deep queue to gain a fifth](scan-speed.md#totals-or-shared-scans), and totals remove the wide scans that they would share. |

## A second reading

**Right counts: held,** with one gap. A total was named by the number of its revision. After a rollback with no vault, another update of the schema can take a lost one's number, and a total of older loads would then be read with other strides.
Its name now has the schema itself. This was found by reading, and not seen on a cluster.

**Time: point 4 had too low a price.** It took 160 ns for each word of a cell. A [lone row](failing-rows.md#a-second-reading) in a total of 17 MB took 430 to 600 ns, where 202 were allowed for.
Building now allows 500 ns for each cache line of a cell and 60 ns for each word, which is 597 for that row. That total had small pages, and a node's has huge ones. The other points held against the code.

**What it shows** is a little more than is said above: also which stretches of days the others read. The columns that a node has in memory already showed much the same. [The limits](../docs/privacy.md#limits) now say so.

## A trial under faults

Five clusters of 7 to 20 nodes, two with a vault, ran for 9 to 24 minutes each, and for 33 in all. Each began with 1.2 million rows in two tables. Analysts repeated 21 forms of query with varied constants, NULLs and ranges, and DuckDB
checked each answer against every version of the rows that it could have seen. Stewards appended, replaced, corrected, deleted, added codes and erased. Nodes were killed, paused, emptied, corrupted and rolled back, their catalogs were cut short,
and the clusters with a vault were restored. Metrics, profiles and the files showed that totals, the index, the queue, reading ahead, copies of the newest days and thin entries were in use.

| Clusters | Answers that agreed | Answers that didn't | Retries, all with the same bytes |
|---|---|---|---|
| Three with `protect: day` | 63,800 | 0 | 11,200 |
| Two with `days_per_year` | 38,000 | 399 | 8,100 |

Those 399 were all too low, by up to 71 rows in 790,000, and came late in their runs. The model knew nothing of the limit on days, and replacing days with new patients uses it up. Dry runs then showed 48 to 90 patients at that limit,
which fits the shortfall, and a scan that can use no total gave the same count. The dropped rows were not matched one by one.
