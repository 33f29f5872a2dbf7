# What the planner assumes of stored rows

## The problem

The planner sees no row, so it reasons from the schema. Four wrong answers of 0.6.0 came from taking a schema's hopes for facts:
[shared and empty IDs](bugs/ids-that-are-shared-or-empty.md), [empty values](bugs/outer-query-drops-a-group-of-empty-values.md) and
[open ends](bugs/open-span-matches-one-band.md). The rule is now that it assumes only what a load enforces, and this page is the list.

| Assumption | What makes it true |
|---|---|
| A row has a patient and a day, and a span has a start. | A load drops any other row (`ingest/coder.go`, `ingest/visits.go`). |
| A value lies within its bounds, or is NULL. | A load clamps it, and a code can hold nothing else. |
| A column that is not `nullable` has no NULL. | **Dropped.** Filters, bounds and the search for ruled-out groups allow NULL in any column. Its group is [shown if it stands clear of the noise](groups-of-empty-values.md). |
| A span's end is at most `max`. | **Dropped.** The top code is 9999-12-31, also in a join to bands. |
| An `id` belongs to one patient. | A load stops if many of its rows show otherwise (`ingest/sharedids.go`), and `shared: true` drops the assumption. Loads are not compared, so an answer has a note unless the ID is a key. A key of [several senders](bugs/key-that-two-sources-share.md) is not trusted. |
| An `id` that a subquery is grouped by has a value. | The program leaves out rows that lack one, and a load stops if they are many. |
| A patient's rows keep to the limits. | A load trims them. Building a slab checks them again (`lanes/slab/limits.go`, `TestRowsPastTheSchemasLimitsAreRefused`), which 0.6.0 already did, though its journal said not. |
| Spans with `overlap: false` don't overlap. | Nothing, so the join takes the earliest match, and its price holds either way. |
| A concept is in the vocabulary. | **Not assumed.** Any other is NULL as a key, with a note, unless the query names it. |

No check here lets one patient stop a load that the rule for bad values would let through.

## Walks of an expression

`BETWEEN`, a simple `CASE` and `ANY` share their left side, so a text of 1 KiB could stand for 2⁴⁵ parts. The first fix made one walk remember what it had met.
That cost a map for each call, and left `Rewrite` and every other walk as they were. Now the parser counts a part once for each path to it, through subqueries too,
and refuses a statement of over 262,144. The binder's own limits are lower. `TestNoStatementHasMorePartsThanAWalkCanVisit` tries each form.

## What stays wrong

`TestKnownAnswersThatDifferFromPostgreSQLs` shows the first four, and [a count of different results](bugs/outer-mean-counts-impossible-flags.md).

**A real end from `max` on counts as open, and two such ends tie.** The stored code is the same for both, so no query can tell them apart: any answer is wrong for one of two
files. A code of its own would not help, since the date is still lost, as any clamped value is. That leaves refusal, [which is done where `max` is near](open-ends.md#real-ends-from-max-on).
Under a far `max` it would take about one in seven queries of spans, for ends that the schema says don't occur.

**Under a near `max`, no other date is taken to lie on it, and no span to end before it starts.** The same two files exist here. Refusing would take `end_date <= death_date`,
and any test of a member's total length.

**An outer mean counts an empty group that only the limits rule out.** PostgreSQL counts only groups that have rows, and which those are is private, so no list can match it.
The list is defined by the schema's values and the conditions. Modelling the limits too would remove a few more groups, but would not close that gap.

**A quotient keeps nine to twelve places in a total, a key or a sort, and a sum of them ties at 16 digits.** Noise is added to integers, so a total must have a last place. A sum of quotients has a
denominator that grows with the rows, so no fixed circuit is exact for it, and PostgreSQL rounds there too.

**An outer query's arithmetic on noisy values is not checked against every digit.** Its error is far below that of any noise. What it makes of keys [is checked](bugs/outer-query-rounds-a-key.md), and totals with no noise [keep every digit](bugs/totals-with-no-noise-lose-digits.md).

**A computed threshold can tie with a function's result.** A sum that hides a long constant, such as `LN(2 + 1e-14)`, is now refused, as the constant itself is. `LN(2) * EXP(1e-14)` still ties with
`SUM(LN(x))` of a single 2. Tables of 32 digits would end that for any float. They need a portable logarithm and power of that length, also for the binder's constants, and more limbs in each test.
[A trial](trials/function-tables-of-24-places.patch) measured those limbs, with a margin of 10⁻²⁰ and the floats' own further digits in the tables. It gives no right answers, only their cost:

| Test, in the tests' ward | Gates now | With longer tables |
|---|---|---|
| `SUM(LN(x))` | 12,546 | 17,498 |
| CKD-EPI of a row | 664,075 | 1,135,261 |
| Its `AVG` | 675,029 | 1,152,322 |
| Its `MIN` | 729,995 | 736,475, since `MIN` takes one integer and so keeps its margin |

Every such query would run, and wait, up to 1.7 times as long. PostgreSQL's own floats end at 16 digits, so that buys two digits, and none under `MIN` or `MAX`. The longer functions were therefore not written.
A narrower margin was tried instead. At 10⁻¹⁵ that case is right, and so are 898 random close thresholds. At 3 × 10⁻¹⁶ one of 901 disagrees with PostgreSQL. So floats allow one more digit at most, and the bug would only move there.
The margin stays, since true ties are common in data, and near ones are not.

## A contradiction that pays

A query that no row can pass is refused free, if a search of 37,500 steps shows that. No planner can show it for all: conditions on Boolean columns are any formula, so that would decide satisfiability.
Refusing whatever the search can't settle would refuse long conditions that rows do pass. The answer is right, and `TestKnownALongContradictionPays` shows the charge.
