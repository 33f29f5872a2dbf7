# The contracts between the parts of 0.4.0

## The problem

The vault, slices, segments, a new planner and a second front door are built side by side, and each changes what the others store or send. Three
protobuf numbers were already used twice when shared tables were removed. So what two parts share is fixed here first. A part that finds a contract wrong
changes this page in the same commit, and says why.

## Upgrades

Nodes of 0.4.0 run beside those of 0.3.0, on the same protocol. Whatever 0.3.0 would misread waits for a gate:

| What | Gate |
|---|---|
| A catalog entry, a call between nodes, a stored file, a schema's new setting | `view.Allows(catalog.Release040)` |
| A ledger command, or a field that changes what `apply` does | `Shard.WriteFormat() >= state.FormatV4`, which follows from the catalog's gate through the shard's own log |

All of 0.4.0's changes to one format share one new number: ledger, catalog, receipt and export 4, and sampler 3. Stored folders of 0.1.0 and 0.2.0 still open, but
no running node of those releases is served.

## Protobuf numbers

In a message that 0.3.0 has, each part takes new field numbers from its own range. A new message counts from 1. The two exceptions are on every job's path, where a
number above 15 costs a byte: `Claim` 6 to 9 are for slices, and `Attempt` 4 to 6 for epochs.

| Numbers | Part |
|---|---|
| 40 to 44 | Slices and folds |
| 45 to 49 | Shared tables |
| 50 to 54 | Ceilings and epochs |
| 55 to 59 | Shipping and restores |
| 60 to 64 | Attaching a vault, and its files |
| 65 to 69 | Disks, founding and replicas |
| 70 to 79 | Loads, sources, segments and erasure |
| 80 to 84 | Time and the planner |
| 85 to 89 | Judging nodes by their work |
| 90 to 99 | Answers, reuse and access |
| 100 to 104 | Updates of a schema |

Key prefixes in a shard's store are lower-case letters for the ledger. Keys that start with byte 0 belong to shipping, in every group.

## A claim with a slice

- **A column's number** counts from 1 within its dataset, over all its tables, in the order in which columns were declared. It is never used again. In a dataset
  of one table it is the column's position plus 1.
- **A value's number** is 0 for NULL, and otherwise 1 more than its position among the declared values, or than its distance from `min`. Adding a code moves no number. Day
  blocks store NULL last, so they translate, and segments do not.
- **A slice** is one column, and ascending ranges of value numbers. There are at most 64 ranges, and more are rounded outwards.
- **A claim** has its days, its whole `cost`, and at most one slice with the part of the cost that is charged on it. The rest, which always includes time, goes on the base. Code that
  knows nothing of slices, such as the test against a vault's ceiling, reads `cost` and errs on the safe side.
- **A fold** is a flag on a load. It is set unless the load only appends, and never follows from rows. A day's **generation** is the version of its last fold.
- A sliced claim names the data version that its job pins. A shard takes it only if no fold of those days is newer than that, and a home charges only the version that its holds named.
  A claim that is too old goes round again. So an old generation takes no new claim, and merges into the base when its last hold ends. The design keeps it until nothing can pin it, which no shard can know.

## The vault

| Package | Knows | Does not know |
|---|---|---|
| `internal/vault` | S3, folders, encryption, and probing a store's conditions | What a file means |
| `internal/shipping` | A group's record, its epoch, head and nonce, and the log's files | What an entry or a ceiling means; any clock or socket |
| `internal/ledger`, `internal/catalog` | Ceilings, what may leave when, and what a restore writes off, behind `shipping.Gated` | How anything reaches the vault |

Apart from its `label` and the files of probes, names in a vault start with `groups/`, `blocks/` or `answers/`, and each has one owner, which alone deletes there. Segments will be one more kind of opaque file.

A vault's place and the secret that its key is derived from are in a node's configuration, and not only in its data, since a restore starts from empty disks. Whether a vault is
attached, and the allowance, are in the catalog, and reach each shard through its own log.

## A schema of several tables

- `schema.Schema` stays what loading, a scan and a plan are given: **one table**, with the dataset's cap and unit, and its own day, `rows_per_day` and columns. A new `schema.Dataset` has the name, the cap, the
  unit, the tables in order, and the public lookups. A stored schema reads as a dataset with one table of the same name.
- A table is named by its position, from 0 in the order of declaration, and a column carries [its number](#a-claim-with-a-slice). Neither is ever used again.
- Two more types of column serve questions across tables. A `date` is a second day of a row, such as a discharge. An `id`, such as a visit's, belongs to one patient, so a join on it is also a join on the patient.
- An update may only add: values at the end of a list, nullable columns and tables. It may also replace lookups. Each update is a **revision**, named by its catalog version, and a revision is a prefix of every later one.
- A job is planned under the revision at its submission, which its request stores, and is finished under that. So a new code changes no waiting job's groups, price or bytes. A row whose code that revision lacks passes no test
  of that column, and is in no group of it.
- A fold names a table, and clears only that table's columns. One claim still has at most one slice, so a job whose measures count rows of two tables is charged on the base.

## Segments and their manifest

| Term | Meaning |
|---|---|
| Bucket | A range of patients' 64-bit keyed hashes. A dataset's buckets cover all hashes, and are the same for all of its tables. A bucket grows by being cut in two. |
| Period | One run of 28 days: [longer ones cost too much to rewrite](applying-loads.md#periods) |
| Parcel | One load's rows for one bucket, as they were sent: before the limits on a patient, and marked with their source |
| Segment | The kept rows of one table, bucket and period, as of one place in the catalog's order of loads |
| Manifest | The list of a dataset's buckets, segments and unmerged parcels |

1. **Files.** Parcels, segments and manifests are immutable, and are named by the SHA-256 of their bytes. The store and the vault treat them as opaque. A name comes from rows, so it is secret, and never reaches an analyst, an auditor or a log line.
2. **A segment's layout,** format 6, after block format 5. A header has the table's number, the bucket, the period, where each day's rows start, and the checksum of each
   section. A section is one column's planes, the dense numbers of the rows' patients, or the rows' sources or keys. Sections start on pages, so a scan reads and checks only its own. A column that has no section is all NULL, and a category's
   planes above those stored are all 0. Other orders of the same rows are further sections. The patients' hashes are in the bucket's own files, as all of its segments share them. [The format's page](segment-format.md) says why only categories store NULL as 0.
3. **Order.** The catalog gives each load a version, and refuses none for another's sake. A bucket's rows as of a version are a pure function of the parcels up to that version, in order, so every copy keeps the same rows and writes the same bytes.
   Any randomness that this needs, such as padding, comes from a secret seed in the load's entry.
4. **Kept days** are in [a file for each bucket and run](applying-loads.md#kept-days), shared by its tables, so applying a load reads no old rows. The patients' hashes are in files of their own too.
5. **A pin** stays a version and a hash of the history up to it, so the ledger's records do not change. A holder answers a pin from the segments at or before that version, and the parcels after them. It deletes a replaced file only when the
   ledger's oldest pin has passed it.
6. **The catalog** has the root of the manifest as of some version, and the loads since. A merge moves that root on, changes no row, and so folds nothing and changes no day's version. A day's version and history are kept by day, so nothing on a job's path walks loads.
7. **What is public:** each load's table, source, days and kind, and the buckets. The number of buckets follows from the number of nodes and from noisy sizes only.
8. **Time.** A segment must also meet [the seven needs](paying-once-for-size.md#what-the-segment-format-needs) of the price of time. Without them, long cohort queries are refused.
9. **A scan** goes to one holder of each bucket, which has all rows of its patients. Its partial result is integers that add up across buckets, distinct counts too, so results merge in any order and no row leaves a node.

### Who calls whom

| Package | Is | Knows nothing of |
|---|---|---|
| `internal/segment`, on `internal/column` | Pure. Writes a segment from coded rows. Gives its days to a plain scan, and the rows that pass a filter to the patients' executor. | Limits, loads or nodes |
| `internal/bucket` | Pure. A bucket's state as an immutable value. Applying a parcel gives the next state and a tally of what was kept. It also merges, splits, erases, and takes in day blocks. | Where files are, or who has copies |
| `internal/store/segmentstore` | Files, their copies, placement, repair, regrouping, the vault, and sending a scan to each bucket. Its decisions take their clock, disk and network from outside, so that the simulation runs them. | What a file means |
| `internal/catalog`, `internal/server/upload`, `client/load` | The order of loads, sources, and the checks before a commit | How rows are stored |

A dataset that is created behind the gate of 0.4.0 is on segments. An older one is on day blocks until it has migrated, and `blockstore` then shrinks to what an upgrade needs.

## From SQL to a scan

| Step | Package | Gives |
|---|---|---|
| Parse | `query/syntax` | The statement as written |
| Bind | `query/tree` | A tree of relational operators, with names resolved. Whatever reads only public tables is computed, and whatever only renames, filters or computes is flattened. |
| Cut | `query/tree` | Three parts: the operators that stay within one patient, the one aggregate that crosses patients, and what is then done to its noisy result |
| Bound and price | `query` | For each operator, the most that one patient can put into its output, and each column's public domain |
| Run | `cohort`, `column` | Exact integers that add up across buckets |

**The operators under the aggregate yield a table like any other:** rows of codes, whose columns have finite public domains. So the aggregate is a `column.Scan` of that derived table, and there is one implementation of groups, measures, noise and intervals.
If nothing is left under the aggregate but a stored table, the plan is today's, with the same hash and the same bytes.

A `cohort.Program` is plain data, with no SQL and no text in it. Its values are integers or NULL. It can be sent to another node, checked there, and priced for time without a row. It reads one bucket at a time, and cannot fail on any row.

## Typed results

The job service takes a user and a request, and knows no HTTP. It returns an outcome with a state, a reason and, once answered, the answer. Its errors have a code and a class (bad request, not found, conflict, forbidden,
overloaded, unavailable), which each door turns into its own status or SQLSTATE.

An answer's stored bytes stay canonical JSON, since receipts hash them and retries must repeat them. So types are not stored with it. They come from the plan, free of charge and before any job:

| A result's column has | Values |
|---|---|
| A name | As PostgreSQL would give it |
| A type | `boolean`, `integer`, `numeric`, `float`, `text`, `date` or `timestamp` |
| Whether it is noisy | A noisy number has an interval in each row. |

A number in an answer is plain decimal text, so a door passes it on without going through a float. Describing a statement needs no cost and no range of days.
