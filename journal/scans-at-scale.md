# Scans of billions of rows, on many nodes

[The store for segments](segment-store.md) had never run beyond 160 million rows or 10 nodes. This page has what one machine could tell about 5 billion rows on 200.

## Reading ahead

A core that lacked a column read it, scanned it, and only then asked for the next segment's. So the disk and the core took turns.

**The rule.** When a scan must read a section from the disk, it asks the system to fetch the same section of its next few segments. It doesn't wait for that, and later reads and checks those bytes as before.

**Why a scan's time tells no more.**

1. Which sections are asked for follows from the query, the schema and the periods. How many segments ahead is a number of the node's cores, and not of bytes. So no row starts or stops a request.
2. Whether a section is in memory depended on the segments' sizes in pages before, and does in the same way now. The advice keeps nothing in the node's own memory, so it changes no reservation and evicts no column.
3. A scan's time was a sum of steps: each read, and each segment's rows. It is now the longest path through the same steps, in a fixed graph. If a patient lengthens some steps, the longest path grows by at most their sum, which is the shift that was priced.
4. The delay still follows the last row, on the same core. Every section that was asked for is one that the scan reads before its last row, so no read outlasts the rows.

The step of a page in a section's length stays unpriced, [as it was](segment-format.md#time).

**What it gains.** These are seconds from a cold disk, for 10 million rows on one node with two threads. Each is the second and third of three runs, on a busy machine.

| | A filtered count | The mean of a test | Its megabytes | A cohort |
|---|---|---|---|---|
| No reading ahead | 0.52; 0.40 | 0.68; 0.64 | 182 | 0.85; 0.77 |
| Reading ahead | 0.14; 0.17 | 0.51; 0.43 | 281 | 0.72; 0.65 |
| And the system's own reading ahead turned off (kept) | 0.14; 0.16 | 0.46; 0.44 | 180 | 0.84; 0.82 |

The system probably took the fetched pages for a sequential read, and went on into the next column. [The run with a billion rows](earlier-figures.md) had the second design.
It reached a third to two thirds of the disk's speed. In a profile of its cohort jobs, the collector took 26% of a node's time, since every section that doesn't stay in memory is a fresh allocation.

**Three more tries.** One node with two threads and no memory for columns scanned 51 million rows from a cold disk, at a load of about 100. Each figure is the median of three, in ms, and there were two rounds.

| | A filtered count | The mean of a test | A cohort |
|---|---|---|---|
| As it is | 234; 168 | 827; 1,369 | 1,350; 1,316 |
| Buffers are used again | 167; 162 | 1,186; 980 | 1,002; 1,130 |
| Reading 24 segments further ahead | 193; 181 | 891; 1,440 | 1,183; 1,512 |
| The scan reads by itself, with no guard against a hung disk | 206; 233 | 1,237; 985 | 1,141; 1,179 |
| All three | 135; 134 | 782; 1,028 | 1,334; 1,265 |

None was kept. Reusing buffers gains a fifth at best, and a buffer that was released too early would give a wrong answer. Half of the time is in system calls, since each section of 30 KB and up is opened twice and copied from the system's cache.
The cohort also read 532 MB, because an index has one checksum and so is read whole. Reading only its bins would need another format, and a price for their lengths.

**Loading** that billion slowed from 70 s for two parts to 130 s, because a checkpoint followed nearly every load and rewrote its table. A node's heap was 2.1 GB at 1.3 million patients, and 1.2 GB of it was their kept days.

## Patients in several groups

A count of patients by region has 64 bits for each patient, which is 8 MB for a full bucket. Every row wrote to its patient's cache line, so every row missed the cache, although a usual filter passes one row in a hundred.
These were 8% of the cohort mix's jobs, and 35% of its work on a bucket of 126 million rows.

**The rule.** With more than two groups, a row that doesn't count keeps only the low bits of its patient's number, so it adds its 0 to the table's first page. The gates, the instructions and the bytes sent stay the same for every row.

**Why today's price covers it.** A job pays 160 ns for each patient-day, which is one read of memory, and at least 5 ns for each row, which is one access to a table in the cache.

1. A patient-day's rows that count all lead to one cache line, as before. So they cause at most one read of memory.
2. Its other rows lead to the first page. The scan reads that page every four tiles, whichever rows count, like any small table. So each of those rows is an access in the cache.
3. Whether a row counts follows from that row alone. So one patient changes no other patient's addresses.

**What changes.** Such a scan is now faster when fewer rows count, as a cohort query is. Under a real cap the delay hides each patient's part in that. Under a cap that is too large to protect anybody, its time shows roughly how many rows matched.

## A second reading

Reading ahead and the first page of marks held against the code, by reading alone. One doubt is open. The 160 ns for a patient-day were set when every row missed the cache, so that the misses overlapped.
A row that alone passes now misses by itself, and [a cohort query](patients-executor.md) pays 500 ns for such a read. `bench/rowtime` has not yet timed that row.

**The doubt was right.** One row in 1,024 that counted, with a cold line, added 163 to 227 ns with 64 groups, and 366 to 446 ns with 512. So the first page of marks (commit dbed47f2) was priced too low, and is gone.
Paying 500 ns would have doubled these jobs' delays under a real cap, which is more than the scan had gained. This rule replaces it:

**Rows that count wait in a queue.** Every row is written to the queue's next place, and only a row that counts moves that place on. When the queue has passed a random length, and at the end, its marks are set together. Each batch starts with 32 dummy entries, which add 0 at random places.

1. A row's own work is one write to the queue, which is in the nearest cache, by the same instructions whether or not it counts.
2. A row that counts adds one entry to a batch that has at least 32 other reads of memory. Those reads overlap, so it adds the time between two reads, and not a whole read's wait. A patient-day's other rows lead to the same cache line. `BenchmarkAQueuedMark` measures this against the 160 ns that are paid.
3. A batch's length is drawn afresh from 256 to 511 entries. So a row raises the chance of another batch by at most 1 in 256, and a batch's dummies take about 1 µs, which is 4 ns for that row. Every row pays at least 7.
4. The last batch is set before the scan's delay begins.

The queue's argument held on a second reading of its code. That reading repeated no measurement.

A queued row adds 8 to 17 ns, and a batch's dummies take 0.9 to 1.5 µs. On one bucket of 126 million rows, `patients-by` fell from 195 ms a job to 40. The machine was less busy for the second run, in which the unchanged `patients` fell from 32 to 22.

## The newest days of a large dataset

Two jobs in three read only the newest month. At 5 billion rows that month is too large to copy to every node, so each of those jobs called 40 groups. A call cost the nodes about 1 ms with hardly any rows: a quarter is the delay
under a huge cap, and the rest is spread over system calls, compiling the scan, and the scheduler. No one part was worth removing, so the calls had to go.

The newest days now have further copies, placed as if the dataset had five groups. Each node has a fifth of them, about 100 to 170 MB by calculation, before the index by code. They only save calls: a node that lacks one says so, and the keeper is asked.
On 40 nodes with one replica and few rows, in two runs each, a job on the newest week cost all nodes 32 ms, and one on an older week 58 and 53. Idle nodes account for about 10 ms of each.

These copies held on a second reading: where they lie follows from the size class and the loaded days alone, and a bucket is still in one call at a time. [A trial](running-totals.md#a-trial-under-faults) had them in use on 20 nodes. On 12 there are none, since five groups then have no more holders than ten.

## Sixty million visits

On ten nodes with one replica, at 500 jobs/s of the standard mix, a job took 6.7 and 6.0 ms of the nodes' cores, and 6.9 and 6.3 under release 0.3.0, in turn. The median waits were 40 and 50 ms, against 22.
A large load shared the disk meanwhile, so those waits need a quiet machine. A three-year count of patients took 92 ms at the median of seven.

## Wrong guesses, and things left alone

| Guess | What a profile showed |
|---|---|
| Forty dense results of 74,000 groups need packing. | On 40 nodes, encoding them took 9 ms a job in all, merging them 6, and drawing the noise 10. The median job took 198 ms on a busy machine. The tree of two levels is enough. |
| Maintenance grows with the files. | It does, and with 40 buckets of five years it takes 0.2% of a core. An idle node takes 2.5% among 40, and about 4% among 200. |
| A poll of the catalog is free. | Each one decoded the newest entry to find its ID, and a schema with 74,000 codes has 3 MB. A member of the catalog's group had allocated 2 GB for that, and one peaked at 1.3 GB of memory with hardly any rows. A poll now reads only the ID, and an announcement is encoded once. |

A range of codes, such as `diagnosis >= 'A10'`, takes about 7 ms to plan, because the planner tests each of the 74,000.

Two hundred nodes on eight shared cores never finished their founding. The one that was measured sent about 700 messages a second to find leaders, and all took slow peers for dead. With the whole machine they were healthy after 23 and 57 seconds.

## What 200 nodes should do, by calculation

| | On one bucket of 126 million rows | For 40 groups on 200 such cores |
|---|---|---|
| A job of the cohort mix, under a huge cap | About 30 ms of a core, with AVX-512 | 1.2 core-seconds, so 50 jobs/s take 30% of the cores, and 100 take 60% |
| Its delay under (10, 10⁻⁷) | About 0.11 s, weighted by the shapes' medians | 5.6 core-seconds with the scan, so at most 35 jobs/s |

So a real cap misses the aim of 50 jobs/s, and no faster scan can mend that. Only a smaller shift, or [one delay for several jobs](paying-once-for-size.md#other-ideas), would.
