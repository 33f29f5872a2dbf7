# Which groups an outer query counts

**The problem.** An outer `AVG` or `COUNT` sees a row for each group that the schema and the conditions allow, since the groups that have rows are private.
The planner listed groups by the domains of single columns, and [by conditions in the key's own words](bugs/mean-over-bands-counts-those-ruled-out.md).
So `day >= born + 7306` left the children's bands of `day - born` in a mean.

## Options

| Option | Outcome |
|---|---|
| Refuse whenever a condition of several columns reads a key's column | Not built. It refuses a mean over months under `day BETWEEN start_date AND end_date`. |
| Domains of pairs of columns | Not built. They miss a third column, an `OR`, and an age in years. |
| Search for declared values that give each group | Chosen |

Package `ruledout` writes the operators as conditions on unknowns, and halves the unknowns' ranges. A group stays once some point gives it, and goes once bounds have
dropped every range that could. If 10 million steps leave a group open, the query is refused, free. An outer query that only takes `SUM` or `MAX` of totals is not searched.

**Privacy.** The search reads the query and the schema, and its random points have a fixed seed. Every listed group is still scanned and given its noise, and the price is
unchanged. Leaving some out afterwards is post-processing.

## Wrong guesses

- Letting any column be NULL, as a stored one can be, kept groups that only an undeclared NULL gives. The planner lists no such group elsewhere.
- Halving the columns of a union's other arm made 5 of 2,000 small queries too hard. An unknown is now halved only if its row can exist.
- Halving all unknowns together would repeat each proof for every choice of those that the keys don't read. Those have an inner search.

## Results

PostgreSQL was given a patient for every choice of values in a small schema, so that its groups are the allowed ones. Of 2,000 random queries on a new seed, 1,695 ran and none was too hard.
One differed: its only key was a constant, and no row could pass. Of 3,000 random cohorts with keys, 315 lost groups, and none of those groups had a row.
81 were too hard, and those that were read were such as `NULLIF(e, e) - s`.

A tester then found the mean over bands of `day - LAG(day)` four times too low, since it counted the bands below 0. So a window's other row now lies on its own side in the first key of the order.
And each row that is chosen from a table is held to what `NOT EXISTS`, `MIN`, `MAX` and a first row say of all that table's rows. Of 4,000 random cohorts, 392 then lost groups where 361 had, and 72 were too hard where 67 had been.

The conditions still left out a `NOT EXISTS` or `MIN` over a join, an outer join's lack of a match, and how a patient's totals relate, so `northern > visits` counted a group that nobody can be in. Modelling each would
have no end. So `gaps.go` notes what is left out and which stored columns it reads, and a key that reads one of those is refused. That also refuses some sound queries, such as a mean over months of a cohort
with a count of visits in the year before. `SUM(n) / 12` runs. Of 750 random cohorts that were made to count their groups, 88 are now refused, so the floor in that test went from a tenth to a fifth.

A second tester found three more that were neither modelled nor noted: `BOOL_AND` and `BOOL_OR`, a gap of 0 between days after `DISTINCT`, and more different values than a category has. Those are now conditions.
So was, for a while, that a rank above 1 takes an earlier row. But a mean over 1,096 days of second visits was then too hard, and it differs by one day. That is a known issue.

**Limits.** The conditions leave out an order's later keys, and the limits on a patient's rows. A group that only those rule out stays, as any empty group does.
Bands of a difference of two columns with ten million values each are refused, unless `WHERE` tests that difference.
