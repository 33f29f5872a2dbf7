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
4. **Days that did not pay.** A window reads some rows of its neighbours, and masks them before anything forms an address from them. Their values can change nothing.
5. **Runs.** Every run of every day is weighed, with rows or without. Run starts are stored at a fixed width.
6. **Patients in up to 128 groups.** Each patient has a bit for each group, all in one cache line, and every row writes there whether or not it counts. So a patient-day costs at most one read of memory, and its other rows find the line in the cache.
   With one or two groups the bits are read every four tiles, so that read is from a cache too. Clearing and counting the bits take a time that follows from the bucket's limit on patients' numbers, which is noisy. That warming is within a row's
   price for up to 16 million numbers in a bucket.
7. **Patients in more groups.** Every row gives an entry, which is sorted twice by its patient, in batches of a random size. Only the last step, a group's counter, has an address that the row's values choose.
8. **Long lists of codes.** Up to 16 tables of up to 17 bits are read every four tiles, like small tables of groups, so a look-up in them is priced as warm.
9. **The reader** decodes and packs every row with the same instructions. It does about a nanosecond more for each column of a row that passes.

**What this leaves.**

- Earlier days of a segment decide where a window starts, and so whether it meets one more page in some plane. The random start makes that one miss of the address cache in 512, about 0.1 ns for a row, and no day pays for it.
  Starting each day on a tile would not remove it, as a page holds four tiles of a plane.
- A section that is read from a disk is read whole, with the days that the job didn't ask for, and its length grows by a page for each plane at every 32,768th row. No job pays for that step. It can be seen only by someone who knows the period's other rows
  to within one patient's, when they lie that close to a step, on a node whose data doesn't fit its memory. Dummy rows would remove it.

**Room for dummy rows.** The mask of real rows is one input of the circuit, which is now made from the days' starts. A later format can read it from a plane instead, and no kernel changes.
