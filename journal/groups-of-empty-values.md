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
