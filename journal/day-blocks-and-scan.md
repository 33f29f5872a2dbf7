# Dropping the engine of day blocks, and splitting `column`

## The problem

Release 0.5.0 could still scan, price and repair the day blocks of 0.3.0, for the minute in which a dataset migrates. That was about
3,900 lines, and a second path through the engine. Worse, dry runs, the benchmarks' truth and the random tests against PostgreSQL all ran on that
path, which no new cluster uses. And a third engine, lanes, had nowhere to go: one package both described a scan and ran it.

## Scans outside a cluster

`segment.Table` keeps rows in memory as one bucket. A dry run must cost little for any range, so it stores eight days and counts them on many.

| Way to repeat days | Verdict |
|---|---|
| Build all days | Up to 600,000 rows, for a request that is free |
| A segment for each of the eight days | Even an empty segment of `visits` takes 500 KB. |
| Move the whole eight days about | A heavy query gets rows on few days, and whole months would then be empty. |
| **One day of a segment under another date** (`Period.DayAs`) | Chosen. The four dearest dry runs took 21, 21, 16 and 18 ms, and take 26, 23, 4 and 19. |

The first try cut the day out of the segment's lists, and so made a period whose first row was not row 0. A window relies on that, and sums of wide codes
then lost rows while counts stayed right. The random test of slices caught it.

## What is left of day blocks

| Option | Verdict |
|---|---|
| Make operators pass through 0.5.0 | Every release's folder must open. |
| Delete the scans, and keep repair | Repair was most of the store, and guards one minute. |
| **A reader with no state** | Chosen. A node serves the files that it has, and the migration takes the first sound copy. |

The rules of [the migration](migration.md) stay, with these changes.

- **Jobs wait.** To the pipeline, the rows of a dataset that has not migrated are out of reach, so nothing is charged. An unfinished job is finished from the
  segments, and `test/upgrade` compares its bytes with the old release's. A dataset with a lost day now answers nothing until a steward acts, where it used to answer for its other days.
- **So the migration may not wait for a node that is down.** It used to wait until every node had said that it was upgraded. Older nodes can no longer connect, so it need not.
- **A block is lost once every node has answered, and none has a sound copy.** A node of 0.5.0 may still move a copy between two questions. So a block is passed over only
  if a fetch from every node has failed, and a search after it too.
- **No copy is repaired, so none may be dropped.** This release vouches for no block, and a node of 0.5.0 then keeps its own. A removal asks who has each block, and
  refuses a node that may have the only copy.
- **A damaged copy is found when it is asked for,** and stays until the migration ends. A file that is put back counts at once.
- **A hung disk counts as a silent node,** the migrating node's own too. A call to oneself runs in the caller's goroutine, so at first one such disk held a dataset up for good.
- **A node of 0.5.0 removes none meanwhile.** Its check trusts the others' reports, in which this release counts no blocks. In a trial it removed the node with
  the only copy of a day. So this release reports a fault of its rows to such a node, for as long as a dataset is on blocks.

Still open: while some nodes run 0.5.0 and a dataset has not migrated, such a node may scan blocks for a job that this release priced for segments. That ends with the upgrade.

## Two prices that only looked right

The price of day blocks stays as one frozen function, since old charges and old answers rest on it. Once the tests planned for segments, as clusters do, two faults of 0.5.0 showed.

- A request that 0.3.0 had answered is free if the old noise is within what that release would have drawn. That follows from a count of instructions, which was 2,839 for blocks
  and is 2,684 for segments in one test, so its answer missed the limit by 0.007%. The search now allows a quarter more instructions.
- A job that 0.4.0 or 0.5.0 charged before the migration paid for the shift of day blocks, and segments can have a larger one. Only charges of 0.3.0 had their delay scaled for that. Now all do.

## The split

| Package | Has |
|---|---|
| `column` | A day's coded rows, as loads carry them |
| `scan` | The scan and its result, their wire forms, checks and prices |
| `planes`, `totals` | Engines. A result no longer holds an engine's state: a pass does, until it finishes. |
| `engine` | The planner's two questions for an engine |

The price of time rests on how rows are counted, such as whether a table stays in the cache. Those rules could live in `planes`, but then the planner would import it.
So they are in `scan/methods.go`, and the engine follows them. The count of instructions needs the compiler itself, and that is why `engine` exists. A function
that an engine registers would have hidden the same import.

`totals` needed the compiler only to fill its cells, so `planes` has a `Grid` for that and knows nothing of corners.

About 1,500 random and chosen queries were planned under sampler 4, by this code and by release 0.5.0. Their scans' bytes, hashes, costs and noises are the same, and the same queries are refused.
