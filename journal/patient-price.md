# Pricing a whole patient on daily blocks

## The problem

A block's cap protected one patient's rows of one day. A count over *j* of a patient's days moves by *j*, so it loses *j*² times its charge.
Under a cap of ε = 10 the audit's own bound was 57 for 3 days and 130,723 for 150.

## The choice

Make each day pay for the days that can merge with it, so that losses add up by day. The ledger, the blocks and the scan stay as they are:
only the price and a day's cap change. [privacy.md](../docs/privacy.md) has the proof.

Not built: a ledger of 365-day windows. It needs less budget on paper, but a job would charge days that it doesn't name, and one spent day would
block the next year.

## Counting the days that merge

The bound is the least of three: the days of a group, what the limit allows from the group's first day to its last, and what it allows in each
of the group's runs, added up. With 24 days a year and a burst of 6, over three years, the price of a count is proportional to:

| `GROUP BY` | The group's days | And the limit on its span | And on each run |
|---|---|---|---|
| nothing | 1,096 | 60 | 60 |
| `date_trunc('month')` | 31 | 7 | 7 |
| `EXTRACT(month)` | 93 | 43 | 21 |
| `EXTRACT(week)` | 21 | 21 | 18 |

The third column is one more addition for each run, and halves the price of a seasonal table. Running the token bucket itself over each group's days would be exact,
but takes a step for each day on a path that is free to call, and ties the proof to the bucket and not only to its bound. It was not built.

A `WHERE` on the date, such as Mondays only, could lower the number too. It doesn't: only keys are looked at, which keeps the argument to one sentence.

A charged job is planned again with a check that its stored number is *at least* today's. So a later release can count more tightly, and still finish old jobs.

## Laplace noise

For a patient-day, a query's Laplace measures are one pure mechanism, priced on their total ε. That can't be kept: measures have different numbers of merged
days (a distinct count has 1 beside a count's 60), and the curve is not linear. Each measure is priced by itself, as *f*(*n*ε)/*n*. So under a
patient's cap the charge for an `epsilon` depends on the query, and the quote is the way to learn it.

## Time

The scan's time is one count with one cell, so all of a patient's days in the range merge in it, whatever the query groups by. For a plain count the part for time
keeps its proportion. For a result by day over three years it is 60 times larger in proportion.

## An error for means and rates

A mean's error falls with its group's size, which is private, so the analyst states a least size. The first idea was to size the noise for the first-order
error, σ·√2/size. But the interval that the answer shows is Fieller's for a mean, and interval arithmetic for a rate, both of which are wider: an analyst
who asked for ± 2 would have been shown more. The noise is sized for the interval that is shown, at the end of the range where it is widest. A rate written as a quotient
of counts therefore gets noise √2 narrower for its reach than `AVG` does, and `AVG(flag::int)`, which is centred too, is the cheaper way to ask.

With a least size the error is for the means and rates only. Holding a count beside them to the same ± 0.5 would cost more than any cap.

## Tests

Random histories are mostly far from the worst case, so a test of them passes whatever the price is. These are as dense as the limit allows, or a week apart, and repeat
one day's rows, and the test requires the worst to come within 0.1% of the charge. Of six planted errors, "no group has over 31 days" got past 200 queries, so that test runs 600.

A ledger can be spent once, which gives one trial. The test of a patient seen 150 days a year therefore puts 4,000 trials in the cells of one table.
