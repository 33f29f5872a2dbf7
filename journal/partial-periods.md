# One rule for partial periods

## The problem

Samplers 1 and 2 found periods by a list of functions and a list of lengths, and took all keys together as one period. They missed a month of `visit_date + stay`, week 0 of
an integer division, bins of ten days, and a year beside a winter. They marked a whole week if one `CASE` left out both weekends and a holiday.

## The options

| Rule | What is wrong with it |
|---|---|
| Lengthen the lists | It had been done several times, and each new spelling needed another patch. |
| A row is partial if any day outside the range would fall in it | It marks every weekday, and both rows of "before and after". |
| The same, for the outside days of a period that the range cuts | It marks each day of the month, if that is written as the date less its month. |
| A row is partial if one period has days of that row on both sides of an end | Chosen |

A period is a run of days on which some part of a key keeps its value. The planner finds runs by evaluating the parts, once for each case of the other columns in the keys.

Cases that `WHERE` rules out are skipped. A row can also have its inside days in one case and its outside days in another, as the first days of `visit_date + stay` do. So a shifted date
that is reached from both sides of an end marks its row too.

## What the rule cannot know

Some runs are no periods to a reader, and each of these is one small function in `query/partial.go`: a run that goes on for over five years, a value that returns each week, a
year of birth, and the days before the start that an integer division rounds into week 0.

`WHERE` both bounds the range and shapes periods, as "no weekends" does. The first idea was to treat a bound as unknown. But bounds on a `CASE` of texts then take in the texts between
its arms, so the result depended on their spelling. Giving such a test the outcome that it has at the range's end needs no unknowns.

The search has 600,000 steps. Past those, a note says that unmarked rows may be partial.

## The older rule

It stays, frozen, in `query/partial030.go`, because charged jobs must keep their bytes. The planner runs both, and an old answer is reused only if they mark the same rows.
