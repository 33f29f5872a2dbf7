# Planning SQL over declared domains

## The problem

Analysts want PostgreSQL's expressions: `CASE`, `FLOOR`, `SUBSTR`, date parts, three-valued logic. The scan wants
to run the same few word operations on every row, at a cost that does not depend on the values, and no row may
make it fail. An expression interpreter inside the scan gives up both.

## The choice

Every column has a finite, public domain. So the planner evaluates an expression on the domain instead of on the
rows, and the scan gets only sets of codes and maps from codes to groups. A new SQL function is then one line in
`expr`, and costs the scan nothing. Division by zero is met while planning, where it depends on no row.

Enumerating the domain is the obvious way, and fails on `cost`, which has 5 million codes. The planner bisects
instead, and stops wherever interval arithmetic shows that the expression is constant. Measured by changing the
one condition in `tabulation.cover`, on a heavily loaded machine:

| Key | Enumerating | Bisecting |
|---|---|---|
| `FLOOR(cost / 1000) * 1000` | 541 to 566 ms | 0.69 to 0.84 ms |
| Weeks of three years | 133 to 284 µs | 139 to 146 µs |

Bisecting gains nothing on weeks, whose steps are too short. It was kept for every ordered column because the
same interval evaluator is needed twice more: to find the days that pay, and to carry 95% intervals through
ratios and `ROUND`.

Three shapes got their own path, being in nearly every query: a list of category values is looked up, a
`LIKE 'J1%'` is a prefix test (the whole plan went from 25 to 11 µs), and a comparison with a constant is a binary search.

Three-valued logic disappears by asking "on which rows is this one of these truth values?" `NOT` swaps true and
false in the question, so the scan never sees a negation.

An expression of several columns is a linear inequality if it can be, and is otherwise split along a `CASE` or along
its narrowest column. That is general but not cheap: `GROUP BY facility || '-' || sex` is 600 filters, and took
650 ms of CPU over 60 million rows where `region || '-' || sex` took 50. About 3% of the random test queries, which
combine columns far more than people do, are refused as too complex.

## What the checks found

- Against PostgreSQL 18, three runs of 15,000 random queries on new seeds agreed in all 42,954 that were accepted.
  The comparison sets the noise to zero, so it can demand seven digits.
- I expected exact noise to dominate a large answer. It was a fifth of the time. The rest was printing: reducing
  fractions, shortest-float formatting, and garbage-collector write barriers from appending to slices held in a
  struct. Plain totals are now printed from their integers, through local slices. 520 counts went from 117 to
  78 µs, of which noise is still only about a quarter.
- A step budget bounds planning, but a step has to be weighed: a 240-byte `to_char` pattern took 0.7 s to be refused, and
  18,000 `ORDER BY` terms 0.5 s to be accepted. The slowest of 18 deliberately bad queries was then refused in 0.22 s.
- That was still too much for work that is free and comes before admission, so the budget went from 2 million steps
  to 150,000. Alone, that would have refused fair queries, so those were made cheaper first. `FLOOR(cost / 10)` took
  756,000 steps and takes 65,000, by guessing that a band is as wide as the two before and checking the guess. A list of
  5,000 costs took 362,000 and takes 60,000, by binary search. `to_char(d, 'YYYY-MM')` now has bounds. A schema with
  70,000 diagnoses gets steps in proportion. One fair query was lost: 52 `FILTER`s on the week, over three years (274,000).
  The slowest refusal went from 182 to 15 ms.
- Dry runs were worse than thought: 2.1 s for 300 comparisons of several columns, and 1.9 s for 100 distinct counts.
  Such comparisons now pay steps for their adders, a heavy scan is given rows on fewer days, and a result of over
  20,000 groups is refused. The slowest found takes 20 to 35 ms.
