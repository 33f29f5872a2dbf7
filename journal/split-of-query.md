# Splitting the planner, its answers and the catalog

## The problem

`internal/query` had 10,000 lines around one type. A `Plan` was filled in, priced, released, encoded, cut into excerpts and matched
with shared tables, and each of those jobs could read and write all of its fields. A plan of parts, a plain SELECT and the purchase
of a shared table were told apart by testing which fields were nil. Statistics will add several more kinds of answer, and each would
have added a field and a test in every one of those places. The `planner` had 141 methods and the tree's `binder` 108. In the
catalog, `Catalog` had 141, `Dataset` 118 and `View` 105.

## The packages

| Option | Outcome |
|---|---|
| `answer` above `query`, reading a `Plan` | Not built. It needs nearly every field exported, and the planner needs an answer's margins and size to price it, which would be a cycle. |
| `answer` below `query`, with a description that the planner fills in | Chosen. |
| `free` below `query` too | Not built. An excerpt compares two plans' scans, costs and searches, so it would need a second copy of `Plan`. |

`query` now has 7,000 lines, `answer` 1,700 and `free` 2,100.

- An `answer.Form` has three methods, and three types implement it: `Select`, `Outer` and `Cells`. A new kind of answer is a fourth.
  An exact total enters only through `Release`. The noises are an argument and no part of the form, so an excerpt or a blend passes
  other noises where it used to copy the plan.
- `free` sees a plan's public fields, its `Form`, its table and its conditions. It finds where one answer's numbers are in another.
  Reading them back belongs to `answer`, which wrote them.
- The purchase of a shared table has to be priced, so its statistics stayed with the planner, as `query.CrossTable`.
- A plan had two ranges of days, and a method chose between them by whether it had a program. `domain.Variables` now holds the one
  that codes count from.

A new kind of price belongs in `pricer`, which needs only a plan, a `rowOrigin` and the error that was asked for.

## The types

The layers came from a list of the fields and methods that each method uses. Each type embeds only those below it, so the compiler
refuses a call upwards.

| Was | Is, with its methods |
|---|---|
| `planner`, 141 | `planner` 23, `evaluator` 36, `selectBinder` 18, `statisticPlanner` 14, `pricer` 13, and several smaller ones |
| `binder`, 108 | `binder` 15, `simplifier` 20, `builder` 25, `compiler` 34, `stepCompiler` 11, `spellingCheck` 3 |
| `Catalog`, 141 | `Catalog` 63, which proposes changes; `follower` 36, `localCopy` 28, `healer` 14 |
| `View`, 105 | `View` 26, `access` 21, `Members` 10, `datasetList` 9, and `draft` 39, which alone can change one |
| `Dataset`, 118 | `Dataset` 69, `dayIndex` 42, `schemaHistory` 8 |

Embedding keeps the callers as they were. So it narrows what a method can touch, but not what a caller of the catalog sees.
The layers of the tree are embedded by value, because two checks copy the compiler to get an allowance of their own.

## How we know that nothing changed

`query/frozen` covers only the released samplers' answers. So the package's whole test suite also ran before and after each step with
`Prepare`, `PrepareCharged` and the release wrapped, through `go test -overlay`. The wrapper logged a hash of each refusal, or else of the
plan's hash, scan or program, cost, noises, work, steps, searches, notes and errors. It also logged each answer of under 20,000 cells, from a fixed seed.

| Step | Records in both runs | Answers among them | That differ |
|---|---|---|---|
| The packages | 44,348 | 11,025 | 0 |
| `planner` and `binder` | 44,379 | 11,031 | 0 |

The first comparison of the second step showed two differences. Its baseline lacked a mend of ruled-out groups that had come in between.

The benchmarks ran alternately, five times each, on a busy machine. The 17 medians of `ParseAndPrepare` are 0.82 to 1.16 times those
before, and those of `Release` 0.88 to 1.14, which is within the spread of either side's runs. A plan takes 5 to 9 more allocations, of 141 to 1,228, and an answer 1.
