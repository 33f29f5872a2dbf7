# Checking the upgrade from 0.5.0

During an upgrade, both releases apply the same logs and finish each other's jobs. Reading finds few differences, so each was looked for by giving both builds the same input.

| Input | Result |
|---|---|
| About 4,000 logs of shards, from both releases' simulations and from a real upgrade. Each ends at a restore, or at the entry that raises the release. | Equal results and stores, but for the header's `shipped_edition`, which only a leader reads |
| The catalogs' logs from both releases' tests, and from that upgrade | Equal outcomes, versions and loaded days |
| 7,820 queries from the planner's tests, under the sampler of 0.5.0 | This release takes 16 that 0.5.0 refuses: see below. One other has a new fingerprint. |
| Three upgrades under jobs, loads and erasures, with a vault. One had a real cap, and in one the first two nodes went back to 0.5.0 and forward again. | 3,154 jobs were answered, and every retry had the same bytes, also after a restore. |

## What a node of 0.5.0 can't plan, it charges and abandons

A waiting job is charged by its shard's leader. If that is of 0.5.0 and refuses the query, the job ends with 410 and its budget is spent. So **all new SQL must be refused under `SamplerBeside050`,** by `IsNew` or `Rules.Has`.
The correlated total of a noisy result was not, and lost its answer on real nodes. A range with an open end was not either, and an old node refused its retry with 400. Both now wait for the last node.

**Queries of spans.** In 14 of the 16, the finer analysis of open spans shows that the end doesn't matter, where 0.5.0 refuses. The other two offer less than 0.5.0 asks for their time, which it doesn't check again after a charge.
`TestRelease050CanFinishEveryJobThatIsTakenBesideIt` builds the old planner, and gives it the random jobs that a new node would take. Two thirds of its queries are of spans.

| Rule for what waits until the last node | Queries | Taken | 0.5.0 would abandon |
|---|---|---|---|
| Only what this release mends | 18,000 | 8,083 | 365 |
| Also whatever widens an end | 18,000 | 6,177 | 53 |
| Also whatever does more with an end than compare it or cap it | 18,000 | 4,856 | 2 |
| Also a date that a test of an end chooses | 36,000 | 9,636 | 2 |
| Also a cap from `max` on | 60,000 | 16,025 | 1 |
| **Also a comparison with a computed date** | 90,000 | 23,376 | 0 |

All but the first two rules go by the query's form, so they don't rest on how either release bounds a value. Each larger run but the last found one more form, so a rarer one may be left.
Such a query keeps its older answers. A test for NULL, `day BETWEEN start AND COALESCE(end, …)` and `LEAST(end, '2026-12-31')` still run.

Two other ways were not built. A job that pins a later sampler makes an old node pass it on, but then nobody finishes it after a return to 0.5.0. And nodes of 0.5.0 have no call by which a peer could ask them to plan.
