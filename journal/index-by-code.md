# An index by code

## The problem

Nearly every question about a cohort starts from a few codes: one disease of 2,000, or one test. In the cohort mix those pass about 3% of a table's rows. [The reader](segment-format.md) still fetched
34 planes and decoded every row, at 0.95 ns a row. Even at the speed of memory, 0.24 ns, the mix would miss its aim. The limit is the design: rows that fail must not be read at all.

## The design

A segment of a table that has a category of over 1,024 values gets one more section, the *index*. It holds every row again, as a *record* of up to 53 bits: its day, its patient,
and as many of the narrowest columns as fit. Records are sorted by *bin*, which is the top 12 bits of the
widest category, and then by day. A *directory* has each bin's first record.

A scan that follows patients works out from its filter which bins can pass. It takes those bins' records, the *candidates*, sorts them by day, and turns them back into planes. That *excerpt* is an ordinary period,
so the same circuit then tests the whole filter, and no counter or operator knows of the index.

## Time

The claim is still that a patient's rows of one day move the mean time by at most the shift, and that days which did not pay move nothing.

1. **Only a segment whose days all paid is read by its index.** A bin mixes the segment's days, so the segments at the two ends of a range are scanned as before.
2. **The choice is public.** Whether the index is used, and which bins are read, follow from the query, the schema, the periods and the noisy number of patients. A filter on few codes uses it even if every row has those codes.
3. **The directory has a fixed size and place,** so the addresses that are read in it follow from the query alone. A binary search would have been smaller, but one row could change its whole path.
4. **A row that is no candidate is never read.** It only moves the records after it. So a range of records is read from a fresh random place up to one cache line early, and for one line more than its own length.
   The mean number of lines then follows from that length alone. The first record lies at a secret place, after the segment's spare rows, so nobody knows which row moves a range over the end of a page.
5. **Whether a row is a candidate follows from that row alone,** and so does its work: one count, one move, and its share of a transposition. Each address is the next of a stream, of which there is one for each day.
   `excerptShift` prices that for every row of the patient, on top of all that the row paid before. No loop ends with a bin. Two end with each span of bins, and a patient-day pays for those branches in as many spans as it can have rows in.
6. **Steps are evened out.** The number of rows that are transposed is rounded up at random, the first pause comes at a random row, and the excerpt's tiles are those of any window.
7. **An excerpt is in the order of its days.** So a patient's rows of one day are still read together, as the prices of a patient's state suppose.
8. **Memory follows from the segment's size in pages,** and from no other count of rows. That goes for the index's own length, and for the room in which an excerpt is made, which is written before it is used.
   A scan reserves that room by its noisy count of rows, as for two usual periods, and so takes more than it reserved if one period is far fuller than the others.
   So the index tells no more than [that size](segment-format.md#time) did, though its step is now up to 7 bytes for each row.

**What changes.** A count of patients is now faster when its codes are rare, as a cohort query always was. Under a real cap the delay hides each patient's part in that. Other plain scans don't use the index.

## A median's table is small

This needs no index, but was found with it. A row paid 160 ns for any table of over 2,048 slots, as if it read memory. That limit is for sums, whose slot can take 128 bytes: two words, in eight copies.
A count's slot takes 4 bytes, and a table of over 4,096 slots has one copy. So the 8,192 slots of a median take 32 KB, an eighth of what was already kept warm.

**The rule.** On segments, a scan's tables are warm if they take at most 256 KB in all. They are then read every four tiles, as before, so a row finds its slot in the core's cache and pays 5 ns.
Day blocks keep their prices, which stored jobs rest on.

## A fold's totals share a line

Each total of a fold had its own array of 8 bytes for each patient. Four totals were four misses of the cache for a row, and were priced as four.

**The rule.** A patient's totals lie side by side, in 4 bytes each if their range allows, and in whole lines or an even part of one. A patient-day pays for one read of the shared cache for each line.
The other totals of a line are updated for the same chunk of at most 8,192 rows, so they find it in the core's cache, and pay 5 ns. The arrays are no larger than before, and are still written just before the rows are read.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| How are failing rows skipped? | Quarters sorted by patient. Longer periods. A copy sorted by code. | By code. The other two still read every row's code, so their limit is 0.1 ns a row at best, and they speed up only "has any". Quarters also read days that did not pay. I built neither. |
| Stored, or made by the first job? | | Stored. Otherwise every job would pay for the time of building it, since any might be the first. |
| What does a record hold? | Every column, in whole words. What fits 64 bits, less the bin, bit after bit. | The second. The first doubled the files, to 2.4 GB a node at 5 billion rows. This adds 55%. A query that reads a wider column, such as `cost`, scans. |
| Who reads records? | Each counter and operator, directly. The usual circuit, from an excerpt. | The circuit. A direct reader would save about half of a candidate's time, but needs its own filters and its own rules for revisions. |
| Do other plain scans use it? | | No. It would save a median 3 ms, and add 6 ns to each of 16 rows of its shift, which is tens of milliseconds of delay under a real cap. |

## What each change gained

These are milliseconds of a core for a job on 60 million rows, on a machine with a load average of 50 to 170, so repeats differ by a third. "Engine" is `BenchmarkCohorts`, and "node" is a whole job.

| Change | Measured on | Before | After |
|---|---|---|---|
| The index | The mix, on a node | 31 to 41 | 21 |
| Criteria clear flags, exclusions share a reading, and counts of patients fold | `criteria`; `include-exclude`, engine | 17; 13 | 10 to 13; 7 to 10 |
| Marks are reused, and counted with gates | `patients-by`, on a node | 37 | 12 |
| A prefix is found by a binary search | A job with a `LIKE` on 74,000 codes, by profile | 0.6 | Not seen |
| A long list is ranked by its first key before anything else is computed | `top-codes`, on a node | 25 | 16 |
| A median's table is warm | `median` on a node; its median delay under a real cap | 11; 320 | 6; 59 |
| `EXISTS` walks once and not twice, and shelving has tighter loops | `readmission`, engine | 31 | 27 |
| A fold's totals share a line | `adherence`, engine; its delay | 3.4 to 4.3; 158 | 3.6; 130 |
| Fetching a span's first kilobyte at once, and sharing the layout of like segments | | | Within the noise |

On an idle machine, in turn, all of this and other work of the same hours took the mix from 109, 111 and 113 jobs a second to [about 235](../docs/performance.md#the-cohort-mix), and from 29 ms of a core to 14.
A dataset of one million rows, just loaded on the busy machine, took 24, 26 and 48 ms for a job before, and 27, 23 and 20 after.

On one bucket of 126 million rows, as a node has at 5 billion, a job of the mix takes 13 ms, or 0.1 ns for each stored row. `readmission` takes 53 ms, since its filter has no code, and `then` 21.

**Wrong guesses.** I priced a candidate at 3 ns. `BenchmarkExcerpt` then showed 7 to 11 for the whole row in a full segment on a busy machine, where the excerpt leaves the core's cache, so it pays 6.
On an idle machine that row takes 8 ns and pays 13, so a filter whose few codes are in over an eighth of the rows is probably slower than a scan was.
There, five methods of `BenchmarkWorstPatient` took at most 99% of their price in three runs: one radix sort of 16 rows a day took 2,347 ns of 2,378, and about 1,800 in the other two.
My first profiles had a quarter of all time in delays, because the node had been told of 32 cores and had four, so each job borrowed five.

## The roofline

A job of the mix covers about 9 million rows, by calculation. These are its parts on a node, by a profile of 18 ms.

| Part | Share | Its limit |
|---|---|---|
| Finding each segment, its directory and its first records | 15% | About ten reads of memory in a row, for each of about 400 segments. Only longer periods would lower that. |
| Excerpts | 8% | A candidate's 6 bytes would stream in 0.4 ns, and take 4 to 6. |
| Circuits, decoding and folds | 22% | |
| Shelves and operators | 19% | |
| The delay, under a huge cap | 8% | |
| Planning, charging, noise, storing and the collector | 28% | |

A dataset of one million rows still takes 10 ms for a job. So at 60 million over half of the time is fixed, and follows the number of segments and of patients' numbers. At 5 billion rows a node has a fifth as many segments.

## The delay under a real cap

Under (10, 10⁻⁷) the mean delay is over 500 times what the worst patient is priced at, and that patient has 1,000 days of 20 rows. So it is about 0.1 s, and ten times the work. The index did not lower it, and adds a little.

| Option | Why it was not built |
|---|---|
| Sleep | A second request sees the core fall idle. |
| Let the core scan for the next job, and hold back only the answer | The next job's time then shows this one's, with less noise than was paid for. |
| One delay for a batch of *n* waiting scans, whose jitter is the root of the sum of their squares | It is sound by Cauchy's inequality, and spins √*n* times less. But [the proof](../docs/privacy.md#why-a-delay-is-worth-its-price) also needs a jitter of 128 times the patient's whole time, which adds up plainly, and these jobs are at that floor already. A steeper distribution would allow it, and by calculation saves a third at *n* = 4. Longer batches cannot answer within a second. |
| Drop the margin of 1.5, or the 20 ns for a day | It would save about a third. With 16 rows a day the worst patient already comes near the price on a busy machine. |

What does lower it is a schema with lower limits: the delay is in proportion to `days_per_year`, and nearly so to `rows_per_day`.

## A second reading

**Point 5 failed in one loop.** To note where bins start, an excerpt added 1 at each bin's first record. Empty bins share that place, so a span of 500 made a long chain of additions, which one row could cut.
`bench/rowtime -only 'an index'` times a row in the middle of such a span. Beside one other row it took 370 to 451 ns, where 60 were paid. The notes are now plain stores, and it takes 10 to 29 ns.
Beside 0, 2, 63 or 4,096 other rows it takes up to 30 ns.

**It failed in a second way.** Counting and sorting add to one counter for each day, and the records of a bin come in runs of one day. One record of another day among runs of 1,024 took 152, 167 and 396 ns on a busy machine,
where 63 were paid. The same rows in one place took 37 and 50. So it is [a stray row](failing-rows.md#a-second-reading), twice.

| Option | Result |
|---|---|
| Count a run in a register (the commit "Try counting an excerpt's runs of one day in a register") | 40 to 218 ns, with errors of 30 to 90. The two loops alone were about half as slow again. |
| Pay 120 ns for each bin that a patient-day can reach (kept) | That day now pays 183 ns, which covers two of the three runs. By calculation it about doubles the delay of an indexed cohort job under a real cap, and does more to a count of patients with many rows a day. |

So under a real cap the index may now cost more delay than it saves work. That is not measured, and a loop that no row can upset would win it back. The other points held against the code.

That price took one job of `criteria` to a mean delay of 1.17 s, and a test allows a second. So the index is now read only if a patient-day can reach at most four of its bins. That shape's delays fell from 532 ms to 468 on average, and to 974 at most.
No other shape's changed. The better rule is for the planner to choose the index only when a job's delay is short anyway. That needs a flag in the scan, and is not built.

That benchmark keeps all code in the cache. So it doesn't show what a scan's only candidate takes to fetch the two loops that it alone runs. A cohort query pays 10 µs for such things, and a plain count of patients nothing.

## Weighing the index against its delay

With 100 days a year the index is over half of a cohort query's shift. For five years of visits it saves about 7 ms of reading at 60 million rows, and adds over 100 ms of delay.

**The rule.** A pass reads the index only if the reading that it saves is more than the mean delay that it adds. It replaces the limit of four bins.

- The saving is a nanosecond for each of 10,000 rows on each of the pass's days. A node's part of a day stays near that size, since groups are added as the data grows.
- The delay is that of the index's part of the shift, for a patient's most days in that range, at the price of a 250,000th of a day's cap. Long cohort queries pay about that. Under a huge cap it is next to nothing.

Both follow from the schema, the filter and the range of days, so point 2 above still holds. The planner and the scanning node call one function with those three, under the revision that the charge pins. So they cannot disagree, and the scan needs no flag.

By itself this took the cohort mix under a real cap from 12 to 14 jobs a second to 19 to 21. [The other figures](convoys.md) are with the convoys'. With 100 days a year the index is now stored and never read, which wastes about a third of the disk.

**Reading the old rule** showed one gap. The price counts bins of the scan's revision. A segment from before the code list passed a power of two has narrower ones, so a patient-day could reach two for the price of one. Such a segment is now scanned.

## The index that older segments still have

Only segments that were written before every node had release 0.6.0 have an *index*. It has the rows again, sorted by the widest category's top 12 bits, which are a row's *bin*. For each row it
has the day, the patient, that category, and as many of the narrowest other columns as fit 64 bits. A cohort query or a
count of patients reads it if its filter passes at most an eighth of the bins, it needs no other column, and it covers
all of the segment's days. For example, `diagnosis LIKE 'E11%'` then reads only the rows of two or three bins. A row in
the index lengthens a job's [delay](../docs/privacy.md#time), so the index must also
[save more time than that adds](index-by-code.md#weighing-the-index-against-its-delay). Under (10, 10⁻⁷) it
does for several years of a dataset with 24 days a year and one row a day. With 100 days a year it is not read.
