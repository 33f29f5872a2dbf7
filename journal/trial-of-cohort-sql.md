# A trial of cohort SQL

## What was tried

The queries were written before reading the planner or its manual: 150 of the cohort mix, of which dbplyr made 15 and SQLAlchemy 11, and 30 new questions in the style of query libraries and quality measures.
Another 71 were then aimed at NULLs, ties and rare spellings. All ran on three nodes, through the command and psql, against PostgreSQL 18 on the same rows. Some values were NULL, and some patients were missing from each table.

Even the largest cap leaves enough noise to hide a small error. So cells were compared on a build whose noise was switched off with `go build -overlay`.

| Queries | Ran the first time | Run now | Differed from PostgreSQL |
|---|---|---|---|
| The mix, 150 | 143, of which 8 needed a range | 149 | 4 percentiles, within their buckets |
| New questions, 30 | 29 | 30 | None |
| Sample questions, 30 | 30 | 30 | 3 in `MIN` or `MAX`, as documented, and 1 in a top list that has no rule for ties |

## Under the cap (10, 1e-7)

The limits were those of `ration dataset draft`: 104 days a year, and 2, 2 and 16 rows a day. Each query paid ρ = 0.00008, so that all 150 fit in one cap.
A query's error is that of its worst column: the sum of its cells' errors over the sum of their true values.

| Of the 150 | Patients | Result |
|---|---|---|
| Refused as too slow, or as too dear | | 1 and 0. It was a join on `ABS(a - b) <= 7`, and is now one on `OVERLAPS`. |
| Within 5%, from dropped rows alone | 24,000 | All 140 that were compared, and all within 2% |
| Within 5% with noise, before the mends | 24,000 | 71 |
| The same, after them, against DuckDB | 240,000 | 116: 57 of 60 counts of patients and cohorts, 26 of 30 sequences, 25 of 45 trends, and 8 of 15 figures for each patient |

Sums of cost, means of lab values and fine groups miss most. No query lowered its own limits.

One cap answered all of 5,000 three-year counts of patients at `error` 500, with reuse off and codes drawn by Zipf's law. They took 57% of the cap on the commonest code, and 95.1% were within 500.

## What broke

| Fault | Mend |
|---|---|
| A patient's quotient is cut to nine places, so 2 visits of 3 were less than `2.0 / 3`. One count was 564 for 795. | A number that meets a cut one is cut alike, and a product is taken before the cut. Carrying both parts of each fraction through groups and windows would double their columns. |
| A retry with no range was refused once a later dataset had its table's name, though the job had paid. | Such a refusal first looks for the job. Letting the oldest dataset win would silently answer about other rows. |
| `public.codes` worked only in psql, and only after `FROM`. | The parser drops `public`. |
| psql could give no range, which 27 of the 30 samples need. | `ration.from` and `ration.to` |
| Lookups could not be browsed. | Each door checks access, and then answers from the schema alone. No row or budget is involved. |
| During an upgrade, new forms were refused for good. | A query that 0.3.0's rules refuse is planned under the new ones. If those accept it, it gets 503. |
| 60 regions by 74,000 diagnoses passed the limit of 2²² cells. | The limit under a `LIMIT` is 2²³. A list of patients gives up one bit for that, so it does the work that twice as many patients would. |

## What held

A node was killed during a job of eight aggregates, and a second dataset then took its tables' names. Another node finished it, a third gave the same bytes, and both verifiers accepted its receipt.
Twelve outer queries at once, each over 518,000 groups, took a node from 254 to 665 MiB. Four top lists of 4.4 million groups took it to 1.5 GiB.

## What is left

- A schema cannot say that a table has one row for each patient. A plain join of visits to patients had 140 times the noise of one through `DISTINCT ON`.
- A top list draws noise for every group, so facility by diagnosis, with 111 million, is refused. So is a rank within each group of a very large result.
- psql names a job by its range. Once a table's name is ambiguous, the same query fails there, and only `ration jobs` has its answer.
- Still refused: `array_agg`, a patient's own median, `LIKE ... ESCAPE`, and differences of timestamps.
