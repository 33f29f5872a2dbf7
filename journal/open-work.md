# Open work in 0.6.0

The aim of this release is that a whole study is fast, affordable and right under a real cap. So far the bugs of 0.5.0 are mended, the code is made ready, and the engine of lanes exists **outside the nodes.** No user's query is faster yet.
[The README](../README.md#known-issues) lists the open bugs, [the changelog](../CHANGELOG.md) what users will notice, and [the aims of 0.5.0](aims-of-0.5.0.md) the older leads.

## Aims

| Aim | State |
|---|---|
| Defaults lose nothing and answer nothing wrongly | Done, but for [what is left](#what-is-left-of-the-bugs). The README lists 26 bugs, where it had 72. About fifteen moved to the manual as limits. |
| Lanes: the scheme for shapes | Reviewed, found unsafe, and [replaced](shapes.md). Its model catches 12 planted mistakes, and a second reader checked it by reading. The manual does not have it yet. |
| Lanes: the compiler and kernels | [Every operator compiles](lanes-compiler.md), with [kernels](circuits.md) for AVX-512, AVX2 and Go. [A tester](lanes-testing.md) found one wrong total and four faults of quotes, which are mended, and no leak through time in short runs within one process. Nobody has timed it from a client. |
| Lanes in nodes, 3 times DuckDB, the slowest jobs, plain scans | Not begun. See [what the nodes must do](#before-lanes-go-into-nodes). |
| The wide charge, and projects | Not begun. A new price goes in the planner's `pricer`, and a waiting job has [one check](doubt-never-charges.md). |
| OMOP, saved cohorts and statistics | Not begun. A new kind of answer implements `answer.Form`. |
| Upkeep and tools | Not begun |
| Three stores, healing and scale | Not begun, but for three faults with S3, which are mended |
| The code's groundwork | [Day blocks are only migrated](day-blocks-and-scan.md), [old gates and `UnmarshalVT` are gone](one-release-beside.md), and `column`, [`query` and `catalog`](split-of-query.md) are split. [Large excerpts are bytes](large-free-answers.md), and samplers 1 to 4 are frozen. **Cut:** finishing charged jobs before a new sampler, which [would remove no fork](samplers.md). Sampler 5 added 12. |
| No type has over 100 methods | **Missed so far:** `leader` 187, `Store` and `Shard` 177, `world` 141, `Book` 125, `Service` 109, `node` 108 and `Client` 107 |
| A quick suite, and a shorter manual | Not begun. The manual has grown from 84,000 words to 88,700. The README's tests were not run on two cores. |
| The outside check of the release | Not begun |

**The fixes cost the main job nothing that shows.** Three runs each in turn, on an idle machine, of `VAULT=1 REAL_CAP=1 EXACT=0 CLIENTS=160 WAIT=30s bench/cluster mix:8000:3`:

| | 0.5.0 | 5034d21f |
|---|---|---|
| Jobs a second | 1,672; 1,600; 1,826 | 1,637; 1,789; 1,742 |
| p99, ms | 253 to 265 | 217 to 250 |

**The engine alone** ran the cohort mix at 199 to 228 jobs a second, and DuckDB at 34, 49 and 53. That is 60 million rows on four cores of an idle machine, three runs each in turn, at cce0495f.
The commands were `bench/lanes -jobs 400 -seconds 4` and `bench/peer-duckdb threads:1 peak:12:cohorts`, which draw different jobs of the mix. The host held DuckDB's slowest run up. The engine's figure has compiling, and no node, planning, ledger or noise.
A third of its jobs are plain scans, which ran without their delay. [Another machine](lanes-compiler.md#the-cohort-mix) gave 276 to 329, and I did not find out why.

Cohorts were not timed in nodes. By the planner's estimate, those with a threshold on a function scan 1.2 to 9 times as long, and queries of spans take 1.5 times as long to plan.

## What is left of the bugs

Each group of fixes had a tester who wrote none of it. They found over twenty more faults, which are mended. Nobody tried their last fixes, nor those of the hand-over, the late order and the waiting query's outage.

- **A missing day can still show one patient's rows.** `undeclared` mends it for new codes, but only in schemas that have it. Three cases in `test/known` still show it.
- **Some rows can count twice with no stop,** since a sound feed could send the same bytes: events with no key that are appended again with other values, and two senders who both give no source. The manual has both as limits.
- **A threshold on a function ties at about 12 digits,** and on a sum of quotients at 16. That is not strictly exact or refused. An outer query's own arithmetic is not checked.
- **A real end on or after a `max` that is ten years away counts as open.** With a nearer one, about one random query of spans in seven that 0.5.0 answered is refused.
- **Outer means over impossible groups were mended five times,** all but the first after a tester's find, so expect more. Groups that only the limits on a patient rule out still count.
- **A restore forgets a job that got only 202 in an outage of the vault.** A hold can last four calls to a slow vault, which passes 30 seconds once a call takes 8.
- `ration up` could call a backup serving, and two planted faults fail its old test. Which of them failed that test in 0.5.0 is unknown.
- Seen once and not traced: an answer that was bought again did not replace the lost one, so later askers waited, uncharged.
- With no test: a quote with no slice gets 409 under `max_cost` if the slice comes back before the job is sent. A mistaken rolling upgrade from 0.4.0 shows only as nodes that are down. `to_char` writes a year BC with a sign.
- Large free answers are in neither `test/together` nor the simulation. Several fixes of loads, and those of a former analyst's job in the console and a waiting query's outage, have tests that were not seen to fail first. The arguments for day blocks, open ends and ruled-out groups were written with their code, not before it.

## Before lanes go into nodes

1. [Six conditions](shapes.md#what-the-nodes-must-do) on shapes. Three are open faults of the design: a rebuild's time, set bits on days that a patient lacks, and a free quote that shows the shape.
2. Jobs must leave 2% of each charge unused, and stored datasets must pay that once. No stated bound and no verifier changes.
3. The schema needs a table's slots a day, and a yearly limit on rows. Without the first, 100,000 patients take 3.2 slots a row in place of 2.0. With both, 20,000 take 1.8 in place of 3.4.
4. Building slabs takes 4.5 to 5.4 core-seconds for 60 million rows on a busy machine, against an aim of 3.
5. A node should give slabs huge pages, and run several jobs on each slab. Trials gained 12% and 22%. A machine's scratch memory keeps bits of its last slab, also after an erasure.
6. `slab.Build` must check that stored rows keep the schema's limits, since the circuits rely on them. An accepted program can take 4 s to compile, with no pause. Some joins hold every pair, and are refused in tall classes.
7. The planner still refuses 40 covariates over long ranges, by the old price of time.

## Scripts and tests that were changed

Of 344 outside scripts, 334 say right. The other ten say what they said at 0.5.0. Most ran at 4a2aa40c. These set-ups were adapted, in copies that had **no second reader** and were not tried on the releases with their bugs:

| Set-up | Scripts |
|---|---|
| `init --no-vault` | Those that use the libraries for sites, `init-twice-…` and `audit-export-name-…` |
| `vault decline` after an upgrade | Those that use `cold_upgrade` |
| `source declare` | `late-source-gets-…`, `late-source-load-…`, `resent-file-…`, `shared-patient-…`, `continuous-enrolment-…` and `first-source-…` |
| Starts from 0.5.0 | `update-during-upgrade-…` |
| Already unfit at 0.5.0 | Those of [that release's list](aims-of-0.5.0.md#scripts-and-tests-that-were-changed), `row-limit-…` and `small-append-…` |

`patient-correction-ignored-without-a-stop` says right only because another stop comes first. A token's load is now held where it stopped, which that script takes for its bug.

A second reader found the checks of `test/together` and the simulation stricter, except that a job now counts as stored once its entry is applied, and that half of the vault's seeds have an allowance, where three quarters did.
Other tests changed with the behaviour that they demand. These are **weaker:** the floors on how many random queries must run, for outer means (a fifth may be refused, for a tenth) and for a near `max` (a half, for a third);
the generator of thresholds, which accepts two more refusals; the pipeline's test of a job's jitter; and the planner's fuzz test, which no longer matches shared tables.

## Failures of the whole suite

These runs shared the machine with other work.

| Commit | What failed | Cause |
|---|---|---|
| 4aff255c | `lost-disks-bar-new-days` hung for ten minutes. | A node deleted an order that it read too late, and never replied. That is mended, with a test. The link is inferred from the ten minutes. |
| 4aff255c | `TestAnotherConnectionCancelsNoQueryOnAHungNode` | A waking node found no majority for a moment, and ended a waiting query. Mended. |
| cfc4ccd7 | The linter | Two faults in the new engine |
| a42d9f91 | `bench/peer-postgres` hung. | PostgreSQL did not start, most likely since another cluster had its port. The script now says so. |
| a42d9f91 | Three tests of long outages: a removal lost its majority, and holds lasted up to 56 s. | The load was over 700 on 32 cores, and groups elected leaders every few seconds. The records were not kept, so this is inferred. A [new wait in hand-overs](bugs/hand-over-loses-on-slow-links.md) may have added to it, and was narrowed. |

On a quiet machine the whole suite then passed at cce0495f, in 18 minutes, with those three tests unchanged.

Outside it, a round of `test/together` found a false alarm in the status, which is mended. `TestWithNoAllowanceARestoreUndoesNothingThatWasSaidInAnOutage` failed once, probably by its own race, and then passed 40 times.
