# Reading only the days that a job pays for

**This is not built.** The leak has since been narrowed by [a wait](waiting-for-cold-work.md) and [other noise](sizes-that-prove-nothing.md), and is still [a known issue](../README.md#leaks-about-patients). This page has what it tells, why the plain fix would make it worse, and what a sound one needs.

## What the leak tells

A job that finds a column cold reads all 28 days of it. The planes' length is the segment's rows plus [secret spare room](segment-format.md#time), in pages of 32,768 rows, and no day pays for that number.

One node had three datasets under (10, 10⁻⁷), all with the same first day. One also had about 21,000 rows in each bucket on 16 other days of that period, which is one more page. Jobs at ρ = 10⁻⁵ took a filtered mean of the first day alone,
which reads 40 planes in each of 5 buckets. Each row below has two runs of 2,000 pairs, in random order. The files were in the system's cache, and the machine's load was 300 to 500, so an idle node would show more.

| Memory for columns | The dataset, against one without the page | Median difference, µs | Pairs in which it was slower | z |
|---|---|---|---|---|
| None free | With the page | 361; 315 | 58%; 59% | 7.2; 7.7 |
| None free | Without | −93; −60 | 48%; 49% | −2.1; −1.3 |
| Enough | With the page | −14; 61 | 49%; 51% | −0.5; 1.3 |
| Enough | Without | 9; 43 | 50%; 51% | 0.4; 1.1 |

So on a node without room, about 100 pairs tell the page with a chance of 95%, for 2% of one day's cap. With room, only the first job after a load or a restart reads anything.
In a first run the two equal datasets differed by 702 µs. The dataset that filled the memory had been left idle, so one of them had probably taken its place.

What one size costs a patient [has been computed](breaking-the-arguments.md#the-reserve-it-pays-for-what-it-lists-and-not-for-a-segments-pages). **Two sizes can tell more.** If a load or an erasure has just one patient, and a size changes with it,
they had rows there. The chance of that is at most their rows in the segment over the range of the spare room's draws: 1 in 3,072 for one row, and 1% for a patient with as many as the schema allows, up to 655.

## The plain fix is worse

The plain fix gives each day of a column its own checksum, and reads only the job's bytes of each plane. But days share pages, and the system keeps pages.

Let an analyst read day 1, and then day 3. In each plane, the second job goes to the disk only if day 3 ends in a later page than day 1. Here a read from the disk took 125 µs, and one from the system's cache 2 µs, as medians of 500.
Where day 3 ends follows from the exact rows of day 2, which has paid nothing. The planes start at different places in their pages, so with 40 planes about one count of rows in 800 is just at such a step.
There one row changes the job's reads for certain, where today it does so with a chance of 1 in 3,072 at most. Pages of memory that are filled as days are read would show the same.

## What a sound fix needs

| Need | A way | Its cost |
|---|---|---|
| No page of the disk is shared by two days. | Each day of each column starts a page. | By calculation, a segment with 20 columns has 560 such pieces, so at least 2.3 MB where an empty one now has 0.5. |
| | Or reads bypass the system's cache. | Every first read after a load goes to the disk, and some file systems don't allow it. |
| No allocation is shared by two days. | Each day is kept and scanned by itself. | Warm scans are slower: see below. |
| | Or a job's days are kept as one piece. | A period has 406 ranges, which together take 145 times its memory. |
| A day's own pages come in no step that one row decides. | Each read has a fresh random length, and so each piece a spare page. | That doubles the 2.3 MB. |
| The time of those reads is paid for. | A delay before anything can show their end, and a price for a byte from the disk. | At 200 MB/s, 40 planes take 25 ns a row, which about doubles a plain scan's shift. A slower disk would pass any such price. |
| Whether a piece fits memory doesn't show the exact sizes of the others. | Each is counted with fresh noise, as a scan's memory is. | The node must leave room for that noise. |

Scanning each day by itself was tried, by ending every window after one day. These are milliseconds for three years of one bucket with 11,000 rows a day, as the best of 15, in two turns.

| | `mix-count` | `mix-region` | `mix-average` | `mix-diagnosis` |
|---|---|---|---|---|
| As it is | 1.00; 0.88 | 1.10; 1.02 | 7.2; 6.7 | 1.11; 1.04 |
| A day at a time | 1.36; 1.23 | 1.86; 1.60 | 9.7; 5.4 | 1.47; 1.31 |

A design that misses any of the five needs shows an exact count, so no part can go in before the rest. Until then the spare room stays, since it is the only noise on what is read and kept.
The other sound way is to pay for the size from the reserve, which takes [hundreds of thousands of spare rows](breaking-the-arguments.md#the-reserve-it-pays-for-what-it-lists-and-not-for-a-segments-pages) in each segment.

## Paying from the reserve, worked out

This is the cheapest way that I found. It was not built beyond measuring its files.

A segment has *room* for so many rows, and its size follows from that alone. Each load tests the segment's rows against a noisy threshold below the room, as it does for [an area of numbers](applying-loads.md#patients-numbers). If they pass it, the room becomes a fresh noisy count plus a margin.
The test needs fresh noise at every load, or else a lone patient's load could still prove that they have rows.

- A patient has up to *n* days of *m* rows in a segment. With Laplace noise of scale *B*, one growth loses 2.5·(*m*·*n*/*B*)².
- Growths, cuts and tables have no bound, so their shares must be series that add up to 1. The first growth gets a quarter, and table *t*, counted from 0, gets 1/((*t* + 1)(*t* + 2)).
- The reserve has *U* = min(8*n*², 64*n* − 57) units of 1/*b*² left for a patient with *n* days, if one with a single day is to fit too.
- The margin is about 40*B*: 27 so that the rows pass the room with a chance that δ can take, and 13 so that the next loads don't pass the threshold by noise alone.

The sizes are measured, for an empty segment of a table with one column of 17 bits. Today that takes 0.12 MB.

| The manual's table, at δ = 10⁻⁷ | *m*; *n* | Spare rows | A segment, MB | Three years of five buckets, for each copy |
|---|---|---|---|---|
| `visits`, ε = 10 | 1; 4 | 48,000 | 0.4 | 80 MB |
| `visits`, ε = 1 | 1; 4 | 356,000 | 1.7 | 330 MB |
| The visits of `health`, ε = 10 | 2; 20 | 315,000 | 1.5 | 300 MB |
| The labs of `health`, ε = 10 | 16; 20 | 4.4 million | 19 | 3.7 GB |
| The labs of `health`, ε = 1 | 16; 20 | 32 million | 138 | 28 GB |

All of it must really be read, and kept in memory, or the time would show the difference. So this suits the first row, and would fill the disks and caches of a small cluster with the last two, at its first erasure after the upgrade.
Using it only where the margin is small would mend the first kind of table and leave the leak for the others. That takes new formats of segments and manifests, and a new rule of loads behind the version gate. It is the next thing to try.
