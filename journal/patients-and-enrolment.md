# A table of patients, and enrolment

## The problem

Every row had a day, because days pay. A steward had to give each patient's row a nominal day, and the planner then supposed one such row on each day of the range. So `visits JOIN patients` had 140 times the noise of `visits`.
Rates had no denominators at all: a member with no event has no kept day, so no day's budget pays for counting them.

## A table of patients

It has at most one row for each patient, and no day. Nothing pays for that row by itself, so it may count only together with a row that has a day.

| Claim | Reason |
|---|---|
| A patient with no kept row in the job's reads adds nothing to an answer. | The executor reads the table last, and only for patients who have a row in some read with days, or in the anchors of a sliced job. It refuses a program with no such read. |
| The read yields at most one row for each kept day, and one in all. | Loading keeps one row. By the claim above, a patient who has it has at least one kept day in the range. So the rule is *r* = 1 and a total of 1, and a join to the table multiplies nothing. |
| The read is no anchor, so its columns are never slices. | Its bound lists no anchor, and every other rule only passes anchors on. |
| A load of the table folds nothing. | A fold is needed where a row can come to match other counters. This row is in no counter. A job that is sliced on visits is priced for the worst patient's row, whichever version it reads. |
| A patient with no anchor adds no time to a job. | The table is not scanned. Each column is spread once into an array by the patients' numbers, whose length is padded and paid for. A job walks all numbers, and takes the values of anchored patients only. Its conditions run after that. |
| A job's pin fixes the table's rows. | A load of the table becomes the last load of every day that exists, as an erasure does. It creates no day. |
| The answer is PostgreSQL's. | The planner refuses a query in which a patient with no dated row could count, such as `patients LEFT JOIN visits`. Privacy does not rest on that refusal. |

A patient who is only in this table has no kept day, and still takes a number in their bucket. They lose one [reserve](reserve-for-sizes.md), as a patient with one day does.
Spreading a column takes time for each row, and no job pays for that. The arrays stay with the segment's header for as long as the node has the file, so an analyst cannot have that work repeated. They take 4 bytes for each number and column, which count as columns in memory do, and leave those less room.

| Option | Why not |
|---|---|
| Slices on sex or region, with a fold of all days at each load | A feed sends this table every night, and each fold turns the counters into base. What is gained on two sexes is lost by the next morning. It also needs a second kind of fold in the ledger and in both verifiers. |
| Scan the table, and keep the anchored rows, as the executor first did | Each patient then adds a few nanoseconds to jobs on days that they never had. That is tiny, but it adds up over all days of the dataset, and nothing pays for it. |
| A version for the table, beside the days' | Earlier answers that don't read it would stay free after a load. But a pin, a receipt and both verifiers would need a second version. |

## Enrolment

A span of coverage is stored as an ordinary row on **1 January** of each year that it touches, with its own start and end. That day is an ordinary day of the ledger, and a kept day of the member. So it is an anchor, pays for time, can be sliced, folded, erased and retired, and no proof changes.

| Claim | Reason |
|---|---|
| A patient has at most *R* rows of the table on each 1 January, and none on other days. | The bucket applies `rows_per_day` as always, and refuses a load with rows of this table on another day. So a read's total is *R* times the number of New Year's Days in its range. |
| A job pays on each day whose rows it reads. | Its range must start on 1 January. It is refused otherwise, since a charged job is planned again from the days that it paid for, and so cannot reach back by itself. |
| Each span is seen once. | A filter in the program keeps only the copy of the first year that the span and the range share. It is an ordinary filter, so the price does not rest on it. |
| A span's copies agree. | A load must cover all years that the table has. Only a load that replaces all of its source's spans may add a year. |

What is left is that the limit on days must not drop a member's 1 January, or the busiest patients would lose a year of coverage. So in a dataset that is created with such a table, 1 January always passes, in every table, and uses up nothing.

**The limit still holds.** Let the steward ask for *K* days a year and a burst of *B*. Other days are kept by that rule, so *L* days in a row hold at most *B* + (*L* − 1)(*K* − *B*)/364 of them. They also hold at most 1 + (*L* − 1)/365 New Year's Days.
The sum is at most (*B* + 1) + (*L* − 1)(*K* − *B* + 1)/364, which is the limit for *K* + 2 days and a burst of *B* + 1. The dataset stores those two numbers as its `days_per_year` and `burst`. So a day's cap is ρ/(*K* + 2), and every price, receipt and verifier is right as it stands.

A dataset that gains the table by an update has no such room. There 1 January is a day like any other, and the load's report counts the members who are at their limit then.

A history that fits in 365 days touches at most two calendar years, so it has at most *K* + 2 kept days, and the cap holds for it.

I first kept the *last* copy, so that a nightly load could cover only the current year. The second reader showed that a span which is ended in an earlier year then vanishes from all years. With the first copy, a source that is late for a new year is missing only from ranges that start there.

**Such a range is refused,** since the cluster holds open spans that the answer would leave out. The same goes for a year before a source's first. A job needs every source that has spans to have loaded the first day of its range.
That follows from the list of loads, which is public, and from no row. A load that names no source empties the others, so they don't count until they load again. Each load covers all of the table's years, so a job that has passed would pass later too.
A note was the other option, and is what late visits get. But late visits were never sent, and these spans were.

| Option | Why not |
|---|---|
| An extra ledger day for each year, with a mask of months | It has the same ρ/(*K* + 2). But a claim would be a range and some extra days, in the ledger, the scheduler, receipts and both verifiers. A mask also loses the dates that measures of continuous enrolment test. |
| A row for each month | It takes 12 of a member's days each year, which is half of the usual 24. |
| Count 1 January against everybody's limit, and leave *K* as it is | It lowers the burst around New Year, which makes a false season. With a burst of 1 and 8 days a year, nobody would keep a visit for seven weeks on either side. |
| Spans with no day, looked up like patients | A member with no event has no anchor, and they are the point. |
| Cut spans at each New Year | `start_date <= '2025-07-01' AND end_date >= '2026-06-30'` would silently match nobody. |

Neither table is allowed under a cap for one patient-day, which would promise nothing about their rows.

## A second reading

The bounds held, and so did the sum of the two limits on days. The reading found the vanishing span above, and that spreading can be repeated.

On a running node, 1,000 patients had a row only in the table of patients. Sixteen queries that would count them were all refused, among them outer joins, `NOT IN`, `EXCEPT` and scalar subqueries.
Seven joins and counts of spans gave the exact numbers, without those patients. A steward could declare a shared table of either kind of table, which no job could use. That is now refused.

The lower shift holds too. The least jitter of the proof takes *n*·*d* for a whole patient, which is still at least their time. And *n*·*d*² still never falls as *n* grows, on which the noisy count for memory rests.

## The time of a query of spans

A program's shift *d* supposed that each of a patient's days could bring the dearest day's work. But a day with spans, joined to twelve months, is dear, and three years have only three such days.
The executor already bounds a patient's time in two ways: *k*·*p* for *k* days, and a total *T*. A patient with *k* days has paid for a time of √(*n*·*k*)·*d*.
The lesser of two numbers is at most the root of their product, so with a first cost *f* the time is at most *f* + √(*k*·*p*·*T*) ≤ √*k*·(*f* + √(*p*·*T*)). So *d* = (*f* + √(*p*·*T*))/√*n* is enough, and a job takes the lesser of that and the old shift.

| Over three years, at ρ = 0.0001 | Jitter before | After |
|---|---|---|
| Members in each of 36 months | 308 ms | 85 ms |
| A monthly rate of tests (analysis 13 of the manual) | 287 ms | 133 ms |
| Member-months (analysis 15) | 91 ms | 50 ms |
| Every month of every span | Refused | 610 ms |
| The manual's first ten analyses | 25 to 45 ms | The same |

## What was measured

With 200,000 synthetic patients over three years, at ρ = 0.0001, visits by sex have an interval of ± 4,611 whether the sex comes from the visit or from a join to `patients`.
Members by sex have ± 139, and 2.3 million member-months, beside a count of visits, ± 2,356.

I wrote 30 measures in the manner of HEDIS, AHRQ and OHDSI, in the spellings that analysts use. At first 24 ran. The other six needed the first element of `ARRAY_AGG`, a series of a span's own months, the month of `AGE`, a timestamp under `LIKE`, a difference of timestamps, and `daterange`.
A top-k over facility and diagnosis together is still refused, since its 111 million cells need a sparse result.
Two of the 30 sample questions count the table of patients alone. They ran while that table had a nominal day, and now run only among members.

## A trial, and a third reading

A trial made an exchange of 4,000 members, with two payers, two hospitals' tables of patients and member-months, and compared answers with DuckDB on the raw files.
That took 102 questions by hand, about 2,900 generated ones, and 6,700 between random refreshes while nodes were killed. Twelve more in dbplyr ran, and were not compared.
Refreshes that replace a payer's whole file never gave a wrong answer. These did:

| Found | Mended by |
|---|---|
| `--correct` skipped a span whose new dates lay outside the loaded years, so a member who was terminated retroactively stayed covered. With such corrections, 65 of 336 answers were wrong. | The row is sent as a *void* one, from the last declared date to the first. It removes the copies with its key, and the bucket stores nothing. |
| `term_date <> '9999-12-31'` counted 2,594 spans in place of 1,451, since that date is stored as `max`. | A test of one span's end is refused if it tells `max` from 9999-12-31, or from a later date that it names. |
| With 2 places and 3 spans in a year, 16 of 50 open spans were missing two years later, and the report counted one year of each. | Spans that end later win, and the lots between equal ends no longer depend on the year. |

**Why the report then counts each missing year.** If a load drops a span in one year, those that beat it end no earlier. So they touch each of its later years, and beat it there too.
That fails if stored spans of another source took the places, since a load may free no place of theirs. Then the old undercount remains.

**No bound changes.** A patient still has at most *R* rows on a 1 January, chosen from their own rows alone. A void row takes no place, and its load folds, as every correction does.

| Option for 9999-12-31 | Why not |
|---|---|
| Read the last code as 9999-12-31 | Other payers write 2099-12-31 or 3000-01-01, and tests of those would still be wrong. Every table of a function of the end would span three million days. |
| Read each later constant of a query as `max` | `end > '2099-01-01'` would then be false for an open span. |

Tests of two columns, such as `end - start > 20000`, still see `max`, as they see any clamped value.

**A range from `WHERE`.** If every span that can matter starts by *A* and reaches *B*, the range from the 1 January before both to *A* overlaps all of them. That range only fills in a request that has none.
The job is then planned and priced as if the analyst had given it. A range that the analyst starts on another day is still refused, since the tables of events would be read from 1 January too.

**The verdict on `checkYears` and the first copy.** The price rests on neither, and I found no way to count a span twice: a later copy passes only on the range's first day, when no earlier one is read.
The claim that a span's copies agree was false in the first and third cases above.

**A fourth reading,** of these mends, found no fault.

- Every copy of a bucket keeps the same spans. Their order follows from the patient, the rows and their ends alone, and a void row is known by its codes under the load's own schema.
- A job pays on every day that it reads. `daysOfSpans` and `SplitsNulls` act only in `lower.Days`, which has an analysis of its own and returns nothing but a range. A mistake there could leave spans out, and never a charge.
- The range leaves none out. A code at either bound may stand for a clamped date, and the range is never narrowed by the side on which the true date could lie. Both branches of a `COALESCE` are joined.
- A void row passes the limit on days before it is known as void. So in a dataset that gained the table by an update, it can use up a member's 1 January.

**Left open.**

- A load of *any* table ends the reuse of all answers about its days, and a refresh of spans covers all years. The ledger names a question by its days' one version, so mending that needs a version for each table there.
- 200 facilities by 70,000 diagnoses is 14 million cells, and a scan holds 8.4 million. Half of the facilities took 1.9 s. More needs a sparse result.
- `GROUP BY` a column of member-months lists every day between its bounds: 54,788 rows under a draft's.
- `patients LEFT JOIN visits` is refused even if every aggregate ignores patients with no visit.
