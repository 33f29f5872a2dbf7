# Limiting a patient's days

**Problem.** A cap for a year of a patient's history needs at most K of their days to be kept in any 365, through appends, reloads, loads out of order
and loads at once. Prices also need a bound for shorter ranges. A nightly load onto 60 million visits should take under 2 s.

## The burst

The limit is a token bucket of B days that refills at (K − B)/364 a day. My first default was B = K/4, on the guess that a larger burst drops less.
Both parts of that were wrong. A million invented patients, with a log-normal rate of visits (median 2.5 a year, σ = 1.1) and one in 500 on
dialysis, over 36 months (`keptByMonth` in `ingest/bucket_test.go`):

| K | B | Kept in month 31 | Range of the kept share after month 2, in points |
|---|---|---|---|
| 24 | 2 | 83.5% | 0.36 |
| 24 | **3** | 87.0% | 0.59 |
| 24 | 4 | 87.0% | 1.64 |
| 24 | 6 | 86.4% | 4.85 |
| 24 | 13 | 79.7% | 13.9 |
| 52 | 3 | 94.8% | 0.19 |
| 52 | **6** | 95.4% | 0.36 |
| 52 | 13 | 94.6% | 1.89 |
| 12 | **2** | 69.2% | 1.17 |
| 12 | 3 | 70.2% | 4.80 |

A larger burst is paid for by a slower refill, and takes months to drain, which shows as a falling trend. So the default is K/8, and at most 8. At
K = 12 a burst of 1 keeps only 54%. Under 12 the default is 1. On `ration synth`'s rows, 24 days a year drops 0.20%.

## Patients in step

K = 12 missed the aim of one point. I had put that down to the burst draining, but the monthly shares showed a wave that never died: 68.3, 68.9, 69.4, 69.0, 68.4, 69.2.
Everybody who comes often spends their burst in the dataset's first days, and their bucket never fills again. So all of them earn their next day together, every 36.4 days, for years, and
that beats against the months. Two million patients, as above; the range of the kept share after month 2, in points:

| K, B | As it was | A smaller bucket for each patient | A starting debt for each | **A delay before each starts to earn** |
|---|---|---|---|---|
| 24, 3 | 0.57 | 0.23 | 0.41 | 0.38 |
| 16, 2 | 0.64 | 0.30 | 0.25 | 0.34 |
| 12, 2 | 1.27 | 0.30 | 0.49 | 0.59 |
| 8, 1 | 3.65 | 3.65 | 0.88 | 9.05 |
| 6, 1 | 7.64 | 7.64 | 5.85 | 15.07 |

Each amount is up to one day's cost, and comes from the patient's hash. All three only make the limit stricter, so the proof and the prices stand. The smaller bucket
costs rows for good: 61% are kept at K = 12, and not 69%. The starting debt is flattest, but takes away part of the stated burst, and with a burst of 1 it drops patients' only visits: the first month keeps
21% at K = 8, and not 66%. The delay costs each patient under one day, once. With a burst of 1 it does harm, and isn't used: such a bucket fills and waits for a visit, so the wave dies by itself,
in half a year at K = 8. Under 12 days a year the aim is therefore still missed. These were tried in the test's model only.

## Where the record of kept days lives

These were weighed and not built.

| Option | Why not |
|---|---|
| Look back only 365 days | The first burst falls out of view and is granted again, every year on the same date: a false season. |
| Look back 365 days, and assume an empty bucket there | Sound, but K becomes K − B for everybody. |
| Each patient's debt, stored with the newest day | A load into an old day changes every later debt. |
| One index of all patients, written by each load | About 160 MB a night, and a second kind of replicated object. |
| **The blocks themselves** | Chosen |

A block already lists its day's patients, and has as many synced copies as the ledger. It only needed the patients that a reload took out. So one catalog entry
both publishes a day and records it, and nothing can be served that isn't recorded. The cost is that a load reads the patients of every day. A Bloom filter of
the file's patients goes to the holders, so only a few percent come back.

The steward's machine applies the limit, because days are uploaded in parallel to different nodes and only it sees them together. A commit is refused
if any other load came since the record was read, and the client then starts again from its temporary file.

At first no node checked the result, since stewards are trusted. But the steps of a load are in the API, and an honest loader that skipped one optional call was given every day
that it sent. So the committing node now checks. Applying the limit there would have meant building each block twice. Checking needs only one pass forwards through the days, with a debt for each
patient, and most debts are repaid within weeks: memory follows the last few weeks' patients, and needs no file. For 60 million visits it costs the nodes about 6 s of processor time on top of 26, part of
which is reading the blocks in, as the first jobs would have.

If every copy of a day is lost, so is its record. Refusing all loads for good would be a dead end, and going on would overstep silently. So other loads
stop until that day is loaded again. It then [counts against all who may have been kept on it](bugs/restore-forgets-kept-days.md).

## Speed

Patients' days are brought together through a second temporary file, in 512 parts by hash, so memory doesn't follow the rows.
[Another page](speed-of-loads.md#the-figures-of-040) has the figures. Two things showed only at 600 million visits, in single runs on a busy machine:

| Change | Before | After |
|---|---|---|
| A filter for files of up to 4 million rows, not 1 million. Past that, the whole record is fetched. | A night took 17.7 s and 4.8 GB | 3.5 s and 2.3 GB |
| 256 MB of uploads in flight on 16 cores, not 64 MB, which held only five such days | 121 and 135 s, at loads of 120 and 40 | 101 s, at a load of 260 to 560 |

Ten times the rows then still took twelve times the processor time. No step was worse than linear: a day of 550,000 rows, or a part of a million entries, no longer fitted a core's
cache, and the sorts compared rows through their positions. Processor seconds from one profile each, on 10 shared threads:

| Step | 60 million | 600 million | 600 million, after | The change |
|---|---|---|---|---|
| Bringing each patient's days together | 4.3 | 93 | 40 | Sort the hashes themselves, in two passes that each fit the cache |
| Choosing a day's rows | 1.7 | 49 | 24 | The same sort |
| Leaving out the days past the limit | 0.9 | 41 | 21 | Walk two sorted lists, with no search for each row |
| The node's check of `rows_per_day` | 1.7 | 29 | under 3 | Rows that come sorted need no table |
| The node's check of the days | 3.2 | 42 | 14 | A dense list of debtors, and a table of positions, in place of a table of debtors |
| All of the command; of the node | 51; 19 | 602; 221 | 506; 171 | |
| Wall time | 8.9 | 105 | 86 | |
