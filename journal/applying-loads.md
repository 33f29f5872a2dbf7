# Applying loads inside a bucket

## The problem

The steward's machine applied the limits on a patient. So each load first read who had been kept on every day, and any two loads of a dataset collided. Of 200 hospitals' files sent at once, about half failed.
A [bucket](contracts.md#segments-and-their-manifest) has all rows of its patients, so it can apply the limits itself. But it has several copies, which merge and restart at different times, and all of them must keep the same rows.

## The rule

A load names a table, some days, a source and a kind. A bucket takes the days oldest first, and does this for each patient:

1. The kind removes some stored rows: none, the source's, the source's with one of the load's keys, or all.
2. If the load has rows of the patient on a day that was never kept, [the limit on days](days-per-year.md) decides whether it is kept now. If not, those rows are dropped.
3. Each stored row that stays cancels one equal row of the load, unless the two name different sources or the load keeps repeats.
4. The other rows draw lots for the places that are left of `rows_per_day`.

## Why it is safe

| Claim | Reason |
|---|---|
| A patient's kept rows don't depend on other patients. | Each step reads only that patient's rows and kept days, and public facts: the loads' days, sources and kinds. A key names a row *within its patient*. If it named a row within its source, moving a visit from one patient to another would let the second patient's file delete the first one's row. |
| No patient has too many days. | The record of kept days is one for all tables, and only grows. Removing, erasing and retiring rows leave it alone. |
| Between two folds, at most R different rows of a patient-day are ever stored in a table. | Only step 1 frees a place. Every kind that can remove a row folds all of its days, whether or not it removed one. |
| An erasure needs no fold. | The patient gets no row again, so no place of theirs is used twice. Their hash is in a file of the bucket, and never in the catalog. |
| Every copy keeps the same rows. | A lot is a hash of the row. It depends on no order of rows, no division into parcels and no seed. |
| Every copy writes the same bytes. | A segment is always one run of 28 days. Its bytes follow from its rows, the first load's seed, and the table's revision and the bound on numbers at the last load of that run. Merging decides only *when* they are written. |
| A scan can't see whether a load had rows in some run. | Every run that a load covers gets a segment in that load's layout. An unmerged segment is built in memory, with the same bytes. |

`history_test.go` gives random histories to two copies and a naive twin. Eleven mistakes are planted in the twin, and the histories show each of them.

## Patients' numbers

A scan keeps each patient's state in an array, so its time depends on the array's length and on the addresses that it touches. [One patient must change neither](paying-once-for-size.md#what-the-segment-format-needs) for the others.

| Option | Why not |
|---|---|
| Numbers in order of arrival or of hash | One patient moves everybody after them. |
| A fixed 2²⁰ numbers | Too many for a small dataset, and too few for 2 million patients in a bucket |
| Double the range at an exact count | One patient can double every scan's array. |
| Double it at one secret, noisy count | If a load brings only one new patient, a doubling proves that they came. That has a chance of about 10⁻⁴, far above δ. |
| A random free number in a range that grows | An early patient makes later ones avoid the low numbers, so the others' addresses still depend on them. |
| **Areas, opened by the sparse vector technique** | Chosen |

A new patient takes a random free number in the newest *area*. Within an area, the others' numbers are then distributed alike with and without that patient. For each run of each load, the area's count plus fresh noise is compared with
a noisy threshold. If it passes, another area opens, whose size follows from a noisy count of the new patients. All of this noise is Laplace, with a scale of 512.

One patient touches the closing of the area that was open when they first came (ε = 2/512), and, if that load closed it, the size (1/512) and the closing (2/512) of the next. That is ρ = 1.7 × 10⁻⁵ once in a patient's life, and
10⁻⁵ more each time that their bucket is cut. It reaches an analyst only through the time of scans. At first nothing paid for it. Now [a reserve in the cap](reserve-for-sizes.md) does, and the scale follows the cap.

An area keeps 16,384 numbers spare, so that it overflows with a chance of 10⁻¹³. A bucket of 500,000 patients has 1.36 numbers for each.

## Kept days

| Option | Cost for ten years of 500,000 patients |
|---|---|
| A list of days for each patient | About 35 MB, all of which each merge writes and ships again |
| Each patient's debt as of the newest run | A late row changes every later debt, and a second table's first load is all late rows. |
| **A file for each run, with a mask of 28 bits for each patient who came** | About 0.7 MB for a night's merge. Chosen |

I expected to need stored debts beside the masks, since a debt depends on all earlier days. It doesn't once some stretch of days repays a full debt more than it costs: every debt passes through 0 there. So a patient's
days are read outwards from the load until such a stretch is found, which for most takes two or three runs. Only a patient who has been at the limit for years needs years of masks, at one look-up for each run.
The masks that were read stay in memory, about 100 MB for all ten years.

## Periods

A segment of one day scans 8 times slower than a long one, and an empty one takes over 100 KB. But a run of 28 days is rebuilt in a few milliseconds, since its other days are copied bit by bit. So changed days wait in memory, and a merge
puts them into their run. Longer periods were not built. A run of the target's bucket is already 13 MB, and one late row would rewrite, copy and ship a whole quarter.

## Repeats and sources

Equal rows of two named sources are two visits. A row without a source is compared with all, because every migrated row has none. Otherwise a hospital that resends its last three days each night would double two of them on the night that it first gives `--source`.

## Speed

One bucket of 500,000 patients, 124 million rows and six columns, on one core of a busy Zen 5 machine, in a single run:

    go test ./internal/bucket -run - -bench /labs -benchtime 1x -cpu 1 -runs 130

| | One year | Ten years |
|---|---|---|
| First load, with building and hashing the segments | 4.3 million rows/s | 3.8 million rows/s |
| Its live memory between runs | 161 MB | 268 MB |
| After a restart, 200 sources append to three days, and one merge follows | 0.39 s | 0.53 s |
| Bytes that this writes | 13 MB | 13 MB |
| Memory for all 200 states, with the masks that were read | 63 MB | 165 MB |

Patients who come rarely cost more for each row, since each row is then a patient to look up. With 2 million patients and 12 million visits (`-bench /visits -runs 40`), a first load ran at 1.7 million rows/s.
A quarter of that time was one cache miss for each patient, which nothing else could overlap. Copying the patients into order first, and counting bits before listing any days, together gave 2.3 million.
