# More leads about answers and clients

| Lead | Verdict | What was run or read |
|---|---|---|
| A job pays while its free answer is out of reach. | Real, and [narrowed](bugs/free-answer-out-of-reach.md) | Its tests |
| A closed connection leaves its job to be charged. | Real, and [fixed](bugs/closed-connection-leaves-its-job.md) | Its test, with and without the fix |
| `FETCH FIRST` and `LIMIT ALL` pay again. | [Fixed](bugs/fetch-first-pays-again.md) | Read, and its test |
| An email that is not verified names the user. | Already mended | Read in `signon/verify.go` |
| A token with no groups claim cancels waiting jobs. | Already mended for a token that links to its groups. One with no such claim at all means no groups. | Read there, and in `test/access/tokens_test.go` |
| Chains of `LATERAL` or `EXISTS` take seconds to plan. | Not seen | Four shapes with 4 to 60 links. The slowest took 0.21 s. Nesting 30 deep is refused. |
| A copy that was opened with `--everyone` escapes later rules on its original. | True, and meant: it has a rule of its own, which the list shows. That goes once no original has a rule. | Read in `catalog/copies.go` |
| A contradiction that is too long to prove pays. | True by design, and the answer is right. | Read in `query/impossible.go` |
| A paid psql query fails once its table's name is ambiguous. | True by reading. It is refused free, and its answer stays readable by its ID. | `SubmitUnnamed`; not run |
| `ration up` lists a PostgreSQL address that another cluster holds. | Real, and [fixed](bugs/up-lists-anothers-address.md) | Its test, with and without the fix |
| A hidden column's name in a comment leaks a bit. | **Not tried.** It tells only of the schema's history. | |
| A subquery with `LIMIT 0`, a nested `WHERE 0 = 1`, `WHERE NULL` and `HAVING 0 = 1` pay for no rows. | Real, and now free, as `WHERE 0 = 1` was | Its test, with and without the fix |
| `ORDER BY COALESCE(end_date, '9999-12-31')` picks other spans. `OVERLAPS` with 2099-12-31 is refused. | The first was real, and is [refused](bugs/open-end-slips-past-its-checks.md). The second now runs. | Their test |
| A job paid three seconds after a shared table was declared. | True, and no fault: days buy it after the command returns, which lists how many have. The manual now says so. | On a busy machine, jobs on 7 days were free after 0.6 s, and on 365 days after 3.4 s. |
| A job went on waiting after a lookup had left it no rows. | Meant: a waiting job [keeps its old schema](../docs/schemas.md#changing-a-schema), and so its old lookups and their rows. | Read in `replanWaiting` |
| A computed value of 18 digits is rounded by a cast to `numeric`. A date plus 3,000,000 days is NULL. | Real, and [fixed](bugs/extreme-values-of-sampler-4.md) in 0.6.0 | Their tests, with and without the fix |
| Tests click the console's forms until the change shows, and run clients' scripts again on 58000. | [Fixed](bugs/stall-fails-a-consoles-change.md) for the console. A stall of four seconds still fails a statement at PostgreSQL's door. | Its test |
| The console has no tests of sign-on, several shards, `finishing` or `abandoned`. | It has the first two. The states come only from a stand-in gateway. | Read |
| A parameter whose type changed pays again after the upgrade. | [Fixed](bugs/parameter-pays-again-after-the-upgrade.md) | Its script across a real upgrade, and its test |

## Real drivers

| Driver | What was right |
|---|---|
| JDBC 42.5.5 | Eight runs of a prepared query paid once, and kept their columns after `SET ration.intervals`. Large integers, `currentSchema`, the refusal of a time of day, a failed transaction, and 100 savepoints of `autosave=always` |
| asyncpg 0.31 | A pool, a fractional exponent, `date_trunc($1, ...)`, an empty array, large integers, and the refusal of a time of day |
| psycopg 3.2.3 | Seven runs of one query, `SET LOCAL`, a failed transaction, and the session's zone |
| dbplyr 2.6 over ODBC | Learning a query's columns was free. Large integers |
| pgx 5 | It drives `test/postgres`. |

## Random queries

Four new seeds ran 15,000 queries of each generator against PostgreSQL, before the changes to thresholds and to caps of open spans. One wrong number was the test's own fault: it ran a cohort's scan on the stored table. One query was refused as needing over 18 digits, under a code that the test did not allow. That refusal is right, since `FLOOR(LOG(x)) * 1.2` goes on in floats and would miss 3.6. The test allowed that message for a while, but later runs have not needed it.

At aace7c0b, `go test ./internal/query -run 'Random.*PostgreSQL' -postgres.queries 10000 -postgres.seed 9500000` found no wrong answer. Nor had the seeds 9100000 and 9300000, a few commits earlier.

| Generator | Queries | Compared, the rest being refused |
|---|---|---|
| Plain scans | 10,000 | 9,440 |
| Lookups and outer queries | 10,000 | 8,651 |
| Cohorts | 10,000 | 9,908 |
| Members | 10,000 | 8,421 |
| Open spans | 3,333 | 2,123 |
| Thresholds | 2,000 | 1,725 |

Larger runs of open spans [did find some](bugs/two-open-ends-cancel.md).

## Fuzzing the planner

The runs were of `go test ./internal/query -run '^$' -fuzz '^FuzzPlanner$' -parallel 3`, as a compiled binary. The target edits queries of events, cohorts, spans and lookups. It plans each, plans it again as charged, and answers it. It does not compare answers.

An addition that is not in the repository capped each query. Over 1 GiB of heap, or over 9 s, counted as a find, and so did a panic. Planning was cancelled after 4 s, and that query was logged.

| Code | Time | Executions | Parsed | Planned | Finds |
|---|---|---|---|---|---|
| e5133d42 | 33 minutes | 1,074,819 | 77% | 12% | [A charged job got another plan](bugs/charged-part-finds-other-days.md). |
| 340b1d6e, with fewer edits to each query | 31 minutes | 784,910 | 89% | 26% | None |

Neither run had a panic, or passed a cap. Some 20 minutes of trials before them did pass both:

- **Memory.** The executor's pooled workers added up over many queries. The later runs collected garbage between queries.
- **Time.** A power of a patient's mean takes about 2 s to be refused, as under sampler 3, and over 9 s with the fuzzer's counters. The cancelling was added for that. Of the first run's queries, 318 took over 3 s. Without the counters, all were refused within 5.4 s, on a shared machine. So the limit on steps holds, but a step of these costs 10 to 25 times its estimate. **Not mended,** since a higher price would refuse queries that run.

## Planted panics

The pipeline's tests plant one in planning for a job, a quote, a dry run, PostgreSQL's door and a waiting job, and one in a scan. `scanning` plants one on each core. They also plant one in a cohort's program and in the planning of a charged job, which are abandoned, in the reading of an excerpt's answer, which charges nothing, and in a purchase, which is not bought again. None of those four showed a fault.
