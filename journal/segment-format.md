# The segment format, and what a row does to a scan's time

## The problem

A day block holds a whole day, about 55,000 rows at 60 million visits. A bucket's day has 1,000 to 11,000, and a scan works in tiles of 8,192 rows. A block for each
bucket and day would be mostly fixed cost. Blocks also store NULL as the last code, so one new code changes every block, and they name patients by
hashes, so counting patients sorts 8 bytes for each row. That sort is priced at 480 ns a row, which [refuses long counts](paying-once-for-size.md).

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where does a day start? | At a tile, which makes 1,000 rows take 8 times their room. At a chunk of 512 rows, which adds a quarter, and half once each day's step is evened out. At the next bit. | The next bit. Only the two ends of a range are steps, and a tile holds as many days as fit. |
| How do planes lie? | Tile by tile, as in blocks. Each plane whole, one after another. | Whole. A tile can then start at any chunk, so earlier days don't decide how many tiles a range meets. I feared that 40 separate streams would read more slowly than a few long ones. They don't. |
| How is NULL stored? | As 0 in every column. As 0 only in categories. | Only in categories, since only their lists grow. A number stored as its code plus 1 would need a count beside every sum, or about 100 more instructions a tile for a cost. Callers see 0 for NULL in every column. |
| Who translates between revisions? | The rows, at each scan. The scan, when it is compiled. | The compiler. It compiles again only if a column that it reads has other planes, or the orders differ. |
| Patients' numbers | An array of 32-bit numbers, 500 MB for 125 million rows. Planes, 310 MB. | Planes |
| Header or footer? | | A header. A file is built in memory, so nothing needs to come last, and the format's number is then first, as in other files. |
| How does the reader pack the rows that pass? | Visit each set bit, and gather its planes. Decode every row, and pack with vector instructions. | Every row. Gathering would win below about 2% of rows, but by calculation makes a passing row cost 8 ns a column, and every job would spin for that. |

A value that the plan's revision lacks passes neither a test nor its negation, like SQL's unknown. So `x <> 'a'` and `x IN ('b', 'c')` still agree, and such a
row passes only filters that it would pass with any declared value. No bound that the planner proved can break.

## Time

The claim is that adding one patient's rows of one day moves the mean time of a scan by at most `Scan.Shift`. A *window* is the days that are scanned in one go:
at most 32 days of one segment, cut wherever a key on the day changes the group. Windows follow from the query and from the periods, which are public.

1. **A window's length.** It is its own days' rows, plus a fresh uniform number below 512, plus 511 unless it starts the segment. So a row raises the chance of another chunk by 1/512, and never causes one.
2. **Its tiles.** Their number is that length plus a second fresh number below 8,192, rounded up. A tile past the last row runs the whole circuit on memory that is really there: later days, or a tail of zeros that each plane has to itself.
   So the mean number of tiles, and of cache lines read, rises evenly with the rows.
3. **Where planes lie.** The distance between planes is 3,136 bytes plus whole pages. So no number of rows changes which planes share a set of the nearest cache. That, and the first two points, remove the 70 ns and the 5 ns a plane that day blocks pay.
   Every 32,768th row still adds a page to each plane. So the planes have spare room for a secret number of rows, the sum of two draws below 3,072, and a row changes the chance of that step by at most 1 in 3,072.
4. **Days that did not pay.** A window reads some rows of its neighbours, and masks them before anything forms an address from them. Their values can change nothing.
5. **Runs.** Every run of every day is weighed, with rows or without. Run starts are stored at a fixed width.
6. **Patients in up to 512 groups.** Each patient has a bit for each group, all in one cache line, and every row writes there whether or not it counts ([since changed](scans-at-scale.md#patients-in-several-groups)). So a patient-day costs at most one read of memory, and its other rows find the line in the cache.
   With one or two groups the bits are read every four tiles, so that read is from a cache too. Clearing and counting the bits take a time that follows from the bucket's limit on patients' numbers, which is noisy. That warming is within a row's
   price for up to 16 million numbers in a bucket.
7. **Patients in more groups.** Every row gives an entry, which is sorted twice by its patient, in batches of a random size. Only finding its group, and that group's counter, have addresses that the row's values choose.
8. **Long lists of codes.** Up to 16 tables of up to 17 bits are read every four tiles, like small tables of groups, so a look-up in them is priced as warm.
9. **The reader** decodes and packs every row with the same instructions. It does about a nanosecond more for each column of a row that passes.

**What this leaves.**

- Earlier days of a segment decide where a window starts, and so whether it meets one more page in some plane. The random start makes that one miss of the address cache in 512, about 0.1 ns for a row, and no day pays for it.
  Starting each day on a tile would not remove it, as a page holds four tiles of a plane.
- The step of a page follows from all of a segment's rows, also those of days that the job didn't ask for. In memory it is up to 2.3 µs for the longest filters, so 0.7 ns for a row, and those days don't pay for it.
  A section that comes from a disk is read whole, so there the step is a page for each plane: by calculation, 0.7 ns a plane for each row at 2 GB/s. The shift doesn't cover that. Either way, the most that can be learnt is the
  planes' number of pages, which is the segment's number of rows, plus noise with a deviation of 1,250, rounded to 32,768. Dummy rows, which are paid for, would remove it.

**Room for dummy rows.** The mask of real rows is one input of the circuit, which is now made from the days' starts. A later format can read it from a plane instead, and no kernel changes.

### Measured

`bench/rowtime` times a day with and without one row, for 13 queries at 14 sizes, and also finds the mean of 32,768 more rows. Other work shared the machine.

| Query | Each of many rows, ns | Priced for a row | And for a patient-day |
|---|---|---|---|
| A sum in 12 groups | 0.2 | 7 | 20 |
| A count in several hundred groups | 0.5 | 7 | 20 |
| A count in 120,000 groups | 1.1 | 164 | 20 |
| A filter of 660 alternatives | 3.7 | 33 | 20 |
| Patients | 1.5 | 7 | 40 |
| Patients by payer | 1.6 | 7 | 180 |
| Patients by diagnosis | 10 | 207 | 20 |

None of the 377 comparisons exceeded its price by 4.6 standard errors. For a single row those errors are about 10 ns on the quickest scans, and 100 ns or more on patient counts and long filters, so smaller steps could hide there.

**Two wrong guesses.** I thought that growing by whole pages would cost nothing. The 40,449th row took 0.2 to 2.3 µs in most queries, probably because neighbouring planes then stop sharing a page. That led to the secret spare room.
Then a few small days seemed to differ by 30 to 145 ns, but with another sign in each run. The two days' copies lay at different addresses, and the benchmark now swaps them.
The 20 ns for each patient-day was added at the same time, since the benchmark cannot see less.

## Speed

[An older page](earlier-figures.md#one-cores-scans-before-release-070) has the table, for 11,000 rows in a bucket's day. Times are for three years of 60 million rows on one core, and each change was measured by itself.

| Change | Before | After |
|---|---|---|
| Count patients in bits, by their numbers | 850 ms | 60 ms, or 1.0 ns a row |
| By region: find the group with gates, so that one number names the bit | 3.5 ns a row | 1.3 |
| By diagnosis: sort entries of 4 bytes by dense numbers | 930 ms | 420 |
| A count of whole runs takes their lengths, and weighs nothing (on day blocks) | 4.6 to 7.5 ms | 1.7 to 2.5 |

The four queries of the standard mix together took 46, 53 and 49 ms on day blocks before this work, and 45, 53 and 65 ms on segments, timed in turn. The average by two sorting columns is about a fifth slower, as
five buckets have five times the runs. With only 1,000 rows in a bucket's day it is 2.7 times slower, and a count by diagnosis 5 times. Scatter would win there, but choosing it needs a public size of a day.

A bucket of 500,000 patients and 126 million rows takes 1.16 GB. Over ten years, a filtered count takes 0.08 to 0.15 ns a row, a count of patients 1.1 to 1.5, and a count by 74,000 codes 0.73.
Building takes 72 ns a row. Replacing one day of 28, in 300,000 rows, takes 4.6 ms. Adding an encoded result of 74,000 groups takes 0.14 ms.

Quarters sorted by patient were not tried. They read days that did not pay, so they need dummy rows first.

## How steps of work are evened out, as of 0.6.0

Some work comes in large steps, and one row must not be what visibly starts such a step:

| Step of work | How it is evened out |
|---|---|
| Another tile, cache line, flush of a table, or batch of rows or patients | Their number is rounded at random, so that its mean rises evenly with the rows. |
| The rows of other days in a segment | They are masked before any address is made from them, and their number doesn't change how many tiles are run. |
| A segment's planes grow by a page | The planes have a secret amount of spare room, and each load draws half of it again. So nobody knows whether a row did that. |
| A run that has rows | Every run is weighed, with rows or without. |
| A page of memory, or a slot that few rows reach | Tables are written before they are used, and small ones are read every four tiles to keep them in the cache. |
| Building a [total](../docs/storage.md#running-totals), which may be too large for the cache | It has a delay of its own, which is as many times wider as a row can take longer. |
| A pause | The limit on time that decides it is drawn at random. A scan can pause every few microseconds, also within one patient's rows or while it empties a large table. |
| Compiling, and adding up totals | These cannot pause, so they come before the first row. |
| Reading columns that fit memory, and making arrays of a table of patients | The scan gives up its core, and [waits for a time that follows from no row](waiting-for-cold-work.md). |
| Reading the other columns, or compiling a huge scan again | A delay comes first. Reads of packed files also wait for a time that follows from their noisy sizes. |
| Fresh memory for a patient's rows | A cohort query has room for the worst patient before it reads a row. |
| Another core, or a place in the queue for one | They follow from the query and its number of days, and not from how fast the scan is going. |
| The bits for distinct patients | They follow from noisy counts. |
