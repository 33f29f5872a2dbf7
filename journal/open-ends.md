# The top code of a span's end is infinity

**The problem.** A load stores every end on or after its column's `max` as the top code. Release 0.5.0 computed with `max`, and 880 lines
followed each end through the query to refuse what 9999-12-31 would change. [Testers kept finding ways past them](bugs/open-end-slips-past-its-checks.md),
three stayed open, and [sound queries were refused](bugs/refusals-that-0.4.0-answered.md).

## Options

| Option | Outcome |
|---|---|
| PostgreSQL's own `infinity` | Not built. `end_date = '9999-12-31'` would be false, and `COALESCE(end_date, '9999-12-31')` would not tie with an open end. |
| Decode the top code to 9999-12-31 in every query | Not built. Every query of spans would get a wider program, lose its stored answers, and wait during the upgrade. |
| Keep an end compact while that is exact, and widen it by default | Chosen |

A compact end is only moved, sorted, or compared with dates whose domain lies before `max`. Each other use goes through `compiler.node`, which widens it,
so a use that nobody thought of is right, and only slower. A first pass takes the top code for `max`, as the old samplers did, and notes whether it had to widen anything.
If not, its program is the plan. If so, that is the one check of the sampler, and a second pass widens.

## Which sums have no bound

9999-12-31 is finite, so `AVG(end_date - start_date)` could run, with noise for 8,000 years. Nobody wants to pay for that.

| Way to know | Why not |
|---|---|
| Refuse a domain that is very wide | A division hides it, and an honest cost can be wider. |
| Lower again with another infinity, and see whether the bounds move | `end_date = '9999-12-31'` then means something else. |
| Bound again with infinity stretched | The table of a test such as `n > 5` ends where the first domain did, and so looks like a cap. |

So a `Domain` marks the sides that only infinity bounds. Arithmetic passes the mark on, and a cap or a condition that cuts off that half of the domain ends it.
A wrong mark costs a refusal, or a right answer with much noise. It can't make an answer wrong, or a price too low.
The gap between closed and open spans stays in the domain. So a key of years has few groups, and a percentile closes the gap, and opens it again in its result.

A row's own `generate_series` is a join to a series that stops at `max`. A trial adds later dates to it, and the query is refused if one of them can matter.

## Results

Of 6,000 random queries of open spans, release 0.5.0 answered 3,818, and this answers 5,078. Under sampler 4, all 3,818 kept their hash, noises and cells,
and 2,685 of them are not outdated. Planning all 6,000 took 12.7 s where it took 6.2 s, as most need both passes.

28 that ran are now refused. In 8 no row can pass, 2 are too complex, and in 18 the bound lies in how two columns relate, as in `AVG(a.end_date - b.end_date)`
under a test of that difference. Domains are of one column each.

## Real ends from `max` on

At first, a span that really ended on `max` or later silently counted as ending on 9999-12-31. With a `max` two years ahead, that is every plan year that ends on it.

| Option | Outcome |
|---|---|
| A load stops on an end from `max` to 2098 | Not built. It stops feeds that ran, `max` can't be changed, and stored rows stay wrong. |
| A load clamps such an end to the day before `max` | Not built. Coverage on `max` would be wrong, and a row that is sent again would be another row. |
| A load marks the table, and queries go by the mark | Not built. One patient's row would decide a refusal that analysts see. |
| Refuse whatever widens an end, if `max` is near | Not built. It refuses `end_date - start_date >= 365`, gaps and eras, which are right wherever the end lies. |
| If `max` is near, refuse what could differ between `max` and infinity | Chosen |

Near is under ten calendar years after the job's last day, since a retry must get the same plan on any date. A trial lowers the query with both places of the top code in its domains.
`bounding/doubt.go` then follows, through that program, the values that depend on the place. It reads only the program, and no price rests on it.
If none reaches a condition, a key or a result, the first pass is the plan for any `max`. So such a query also keeps its answers of 0.5.0, and runs during the upgrade.

A wrong guess: sorting by `COALESCE(end_date, '9999-12-31')` seemed harmless, but a real end then ties with an empty one, and 2 of 757 members changed plans.

Another: trying only `max` and infinity seemed enough. But both are in December, so the month of a real end in June came out as 12, and 1,089 spans were counted for 871.
The trial's domains now have every day until the ten years are over. And an end that a `CASE` has chosen carries the doubt of that choice too, or `COUNT(CASE WHEN end_date - start_date < 2000 THEN end_date END)` counted open spans.

**What remains.** A real end on or after a `max` that is ten years away counts as open. Two ends from `max` on tie, as any clamped values do.
With a near `max`, no span is taken to end before it starts, or no test of a member's total length could run. The first version took all of a sum's terms to have one sign, which a tester beat with `SUM(end_date - start_date - 300)`. And no other date is taken to lie on `max`, or `end_date <= death_date` could not.
