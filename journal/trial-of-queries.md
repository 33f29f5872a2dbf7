# A trial of sampler 3, reuse and guards on real processes

## What was run

| Trial | Result |
|---|---|
| 108 filters with casts, timestamps and contradictions, against PostgreSQL and 0.3.0 | No wrong count |
| 42 keys of periods, judged by hand | Two faults, below. The slowest quote took 35 ms. |
| 520 answers that pick among 3,000 codes: 13 queries, under both mechanisms | 5 had an interval that missed, where 26 may |
| 144 pairs of costs, on picked and sliced queries | None paid beside a better answer, or took a worse one |
| 400 answers to each of two questions, then the same requests with reuse | None paid again. Random costs do not reach 64 answers of which none is better than another. |
| 2,966 receipts, most of them free, listed while each node was killed in turn | All were listed each time |
| Planning 31,156 queries of eleven traces | 342 are refused. In a second sample all refusals were in `reporting`, `shifting` and `one-offs`, which write filters such as `payer = 'a' AND payer = 'b'`. None has to wait for an upgrade. |
| An upgrade of three nodes from 0.3.0, with stored and waiting jobs | Repeats paid twice, below |

## What was mended

- **A request that 0.3.0 had answered paid again.** The new code rounded the old price of time in another way, so the same ρ bought up to one part in 10⁸ less noise, and the stored answer
  was too rough. The tests had compared the new code only with itself. One now reads noises that 0.3.0 recorded.
- **A waiting job could take an old, wrong answer, and its own was filed where no repeat looked.** Planning it again now replaces its fingerprint and searches too, before any reuse.
  A job that the upgrade cancels says so.
- **A new job could pay for wrong intervals or marks** beside 0.3.0, and for 8 seconds after. It now gets 503, which the clients retry. A retry of a stored job still gets its bytes.
- **An `error` under 2 was refused for picked rows.** No error buys less noise than that whose half-width is 0, so the search raises ρ from there.
- **The first and last days of `visit_date + stay` were not marked,** and whole months of it were marked under `WHERE stay = 0`. Three recorded answers of sampler 3, which no release has yet, changed.
- **`SUM(CASE WHEN ... THEN 1 ELSE 0 END)` paid for a condition that no row can pass.**
- **An export with every shard but an old catalog was called rolled back.** Its header now says whether the node could confirm the catalog. Failing such an export would have left none after the catalog is lost.

## The tests that replaced scripts

All nine old scripts give the right result. The new tests were weaker in three places, which now have the missing check: the R example's choice to leave a silent node, the two means of very
different ranges, and the path from a node's planner to a waiting job. No test runs a mended waiting job through real processes of two releases. That was done by hand.

## What is left

- A misspelt value inside an aggregate is [paid for](bugs/misspelt-value-in-an-aggregate-pays.md). The manual of 0.3.0 promises an answer with a note there, and no answer costs nothing.
- A late plain change can undo another plain one. [No node can tell them apart](bugs/late-plain-change.md).
- A contradiction that takes too many steps to prove pays, as `cost > age AND age > stay AND stay > cost` does. A filter can spell any Boolean formula, so no bounded search finds them all.
- The text of `NULLIF(date, timestamp)`, which 0.3.0 answered rightly, is refused, with the advice to cast to `date`. Two such filters have since been let through: a timestamp under `LIKE '2026-03%'` or as `varchar(7)`.
- A waiting job that must wait for the upgrade keeps its place, so other jobs on its days can wait behind it until then.
