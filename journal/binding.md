# Binding a statement to a tree

## The problem

Release 0.3.0 planned one `SELECT` from one table. Analysts and tools write the same question with `WITH`, subqueries, joins and set operations, and each
spelling must get one price and reuse one answer. Planning is free, so no spelling may make it slow. Queries that already ran must keep their plans and bytes.

## What the tree is made of

| Option for expressions | Why not, or why |
|---|---|
| Typed nodes of `expr` | They have lost the form that a join needs: `a = b` is two `<=` there. The planner of a scan would also need a second way in. |
| Parsed expressions whose columns point at their operators | Chosen. Flattening is substitution, and its result is a `SELECT` that the planner of a scan reads as it is. |

No expression holds a subquery. Each becomes a join that marks a row or adds a column, and a condition on the mark turns that into a semi-join or an anti-join.
Two passes then take turns: one moves conditions down, and one drops what nothing reads. Seven spellings of "had this test" and five of "never had it" end as one tree each.

A job's **fingerprint** hashes that normal form, with the names of the answer's columns. Its **plan hash** still covers the words, and the rows of each lookup that it read.
A charge stores that hash, and a later release must be free to normalise more.

A statement in the old grammar skips the tree. Binding and printing one take about 60 µs, against 5 µs for the whole plan of a simple count.

## Staying bounded

A `WITH` query is bound anew for each use, since each use gets other conditions. Sixty lines can therefore ask for 2⁶⁰ tables or terms. Three counters stop that: of operators, of terms as they
are written out, and of steps. The dearest refusal in `BenchmarkExplosiveStatements` takes under 0.1 s, with a lookup of 74,000 rows.

## Lookups

A join whose public side matches at most once becomes a set and some functions of one column. Such a query needs no operator on patients, and gets a slice.

The first version evaluated those for every code, in every plan: 32 ms for a `GROUP BY` chapter over 74,000 codes. Keeping whole plans does not help, because each job has its own days.
Now a lookup keeps its indexes and its recent filters, and a category keeps what recent sets and functions came to: 0.2 ms. Steps are counted as if nothing were kept, so all nodes refuse the same queries.

## Several aggregates in one job

| Option | Why not, or why |
|---|---|
| Add up noisy groups for a `ROLLUP` | It is wrong for distinct patients, means and percentiles, and a total of 1,500 groups has 39 times the noise. |
| Repeat each row for each of L levels, in one scan | A patient then has L times the rows, which costs L² times as much. |
| One whole plan for each aggregate | Chosen. It costs L times as much and takes L scans, and needs no new rule of pricing. |

**Why the sum of the costs is enough.** Each part is a mechanism that was priced for its own noise and time, on its own days. The parts draw from different seeds. So their costs add, and the job is charged that sum on
every day from the first to the last that any part reads. It has a slice only if every part was priced on that same slice, and each scan applies it. A node that finishes a charged job does not know each part's cost. It
takes the price of the part's noises, which is lower, and a lower cost only gets a longer jitter.

The outer query reads noisy values and public rows only. Its sizes are bounded before the charge, and it cannot fail afterwards.

## Intervals of an outer query

Every value carries a range. A sum of rows gets the sum of their ranges, which is too wide by about the root of their number. Adding them as squares would be tighter, but is
wrong once a join repeats a row. `MIN`, `MAX` and sums of derived values hold only if all of their inputs do, so those inputs are widened as for [picked rows](picked-rows.md).
Where noise decides which rows a value comes from, as for a rank, the interval has no ends.

## Extremes

A first idea was the percentile at 0 or 1. Its rank lies within the noise of the empty buckets, so it lands anywhere between the declared bound and the data. `MIN` instead takes the rank that is twice the noise's reach from the end. Its
interval still runs to the declared bound, since one patient could be there.

## Groups

Leaving out the groups that `WHERE` rules out would change stored answers, and the rows that programs expect. So an old `SELECT` keeps them unless it would be too large. Every newer form drops them, since an outer `AVG` would count them.

With a `LIMIT`, a query may have as many groups as a scan has cells, about four million. Each gets its noise, so an empty group can pass a threshold, as it must. More would need a scan with a sparse result, and a way to draw only the empty groups that pass.
