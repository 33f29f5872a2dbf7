# A join to the span that holds a date

## The problem

A study takes each patient's index date, and joins it to the observation period that holds it. The CDM lets no two periods overlap, so that is one row
for each patient. The planner priced it as 20 rows, which are two spans for each of ten years.

## What is not sound

**"At most `rows_per_year` spans hold a date, since all of them are stored in that date's year."** A span that is dropped in one year is dropped in its later years,
but its earlier copies stay, with their ends. A query reads each span's first copy. So a patient who starts two open spans in each year has 20 that hold the last day.

**"The steward says that spans don't overlap, so price it as one."** Two sources, an append or a merge of two IDs make overlaps, and the price must hold on any rows that load.

**Dropping overlapping spans in the load** would be sound, but loses coverage that `EXISTS` sees today, and makes each correction depend on the patient's other rows.

## The choice

A table of spans may say `overlap: false`. That changes the program, and no bound. Take an inner or a left join to such a table, whose conditions
include `start <= x + a` and `x + b <= end`, with one `x` of the other side and a ≤ b. Package `lower` then writes:

1. An Attach, which gives each left row the least start among the spans that pass the test on the end.
2. A Top, which keeps one span for each start: the one that ends last.
3. The Join of those two, on the query's conditions and on the equality of the starts.

**The price is sound on any rows.** Package `bounding` reads only the finished program, and has no new rule. By its rule for joins, an equality fixes the right side's start,
and by its rule for a Top one row has that start. It never reads the setting. So a mistake in recognising the join can give a wrong answer, but not a low price.

**The answer is PostgreSQL's if the spans don't overlap.** Let span S pass both tests, and let T be another that passes the test on the end, with a start no later than S's. Then T starts
by x + a, and ends from x + b on, so both hold x + a, and they overlap. So S has the least start, and is alone with it.

**If they do overlap,** the same argument shows that the span which is picked passes both tests whenever any does. So the row is counted once, where PostgreSQL repeats it. Any further condition of both sides is
tested on that span alone. The answer has a note that says so.

Without the setting a join repeats the row and pays for that, as it must for enrolment in two plans.

## A join to a death

`cohort LEFT JOIN death` was priced as a row on each of a patient's days: ±684 where `EXISTS` gave ±31 for the same ρ, over five years. It got no wide charge, and no statistic took it.
The same remedy serves. Where a side of a join has only rows of a table with `rows_per_patient: 1`, package `lower` puts a Top of one row over it. That drops no stored row, and `bounding` again reads only the program.

## Other spellings

`ROW_NUMBER() = 1`, `DISTINCT ON`, `GROUP BY` the patient, scalar subqueries, `LATERAL ... LIMIT 1` and left joins of such covariates already cost as one row, and a test now says so.
`MIN` joined back to its table is not one row: a patient can have `rows_per_day` rows on their first day, and PostgreSQL counts them all. It is priced as that many.
