# Groups of empty values

## The problem

A load lets up to 1% of a column's values be empty though the column is not `nullable`. `GROUP BY` gave those rows no group, so they were missing from the answer at any cost.

## The rule

From sampler 6 on, a scan has a group for NULL in every key that can be NULL. Where only a column that is not `nullable` can fill that group, it is a *stray* one.
The answer has a stray group only if one of its noisy totals passes a margin that noise alone passes in under one answer in ten million.

## Why it is private

- The scan, its sensitivities and its price are those of the same query with `nullable: true`. Pricing reads the scan's keys, which include the stray groups, and never the list of rows that are shown.
- Which keys have a stray group follows from the schema and the query.
- Every group gets its noise, so the draws and their number depend on no row.
- Whether a stray group is shown follows from its noisy totals and the noise's scale. That is post-processing, like `HAVING`. For a percentile it goes by the noisy count at the tree's root, which has been drawn already.
- An excerpt shows a stray group if the released answer did.

One thing is new. A job that release 0.6.0 priced, and that still waits, has noise and perhaps a wide charge for fewer groups. The noise is checked against the new sensitivities,
but a wide charge also grows with the groups that a patient can be in, and nothing checked that. `ReplanWaiting` now does, and such a job ends uncharged.

## Options

| Option | Why not |
|---|---|
| A load stops at the first empty value | One patient would decide whether a day is loaded. |
| A load drops the row | Every other query would lose it. |
| A load makes the column `nullable` | One patient would decide what analysts see of the schema. |
| Always list a NULL group | Nearly every grouped answer gains rows of pure noise. |
| List it when a noisy total is large | Chosen |

A first trial of the last was dropped, partly for a wrong reason: it supposed that shared tables have no cells for NULL. Each of their axes has that class, so those that 0.6.0 bought give the new answer as they are.
The trial also gave no excerpt of an answer with a hidden group. An excerpt now finds its rows by their number, or by their keys if only some stray groups are shown.
And it showed a mean's group at the 95% margin, which noise alone passes once in 40.

## What it costs

- A patient can be in one more group of each such key. So a wide count of patients by three sexes costs a third more, as it does under `nullable: true`. By five values it costs a fifth more, and by two Booleans 2.25 times as much. Counts of rows and sums cost the same.
- A count by sex and type of visit has 28 cells for 18. Each such Boolean key takes three groups for two. The limit of 250,000 groups leaves the stray ones out, and that of a scan's cells does not.
- By the planner's estimates for about 200 jobs each, the standard mix scans 0.2% longer, the health mix 2%, and the cohort mix has 1.8% more gates. No cluster was timed.
- No answer of 0.6.0 with such a key is reused, nor is an excerpt taken from it. In mid-upgrade the query still runs under sampler 5, since refusing it would stop most dashboards.
- A `LIMIT` that equals the number of declared groups now picks rows, and so widens the intervals.

`WHERE` with `IS NOT NULL`, or any test that NULL fails, avoids all of these. A draft makes every column `nullable`, so its datasets see no change.

## The choice of a wide charge

At first the stray groups also counted in that choice, so a job that had barely gained enough lost its wide charge. That was four times as much over all days, but 40 times as much on each day that it read: 1.56e-3 for 3.9e-5, for a quarter's patients by five regions.

Now the planner compares the daily price with what the wide charge would be without them. The charge itself, and the test that it fits the patient share, count every group. Either charge covers the same noise, and the choice reads only the schema and the query, so no proof changes.

A job that is wide can thus take more than a quarter of the daily price over all days: 0.56 at worst with two Boolean keys, and more than the whole with four. A job whose dearer charge passes the whole patient share still pays the daily price.

## What is left

A stray group within about six deviations of the noise stays hidden, and [only a plain outer `SUM` has it](bugs/outer-sum-lacks-a-hidden-group.md). No private answer can tell so few rows from none.
