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

Names in a vault start with `groups/`, `blocks/` or `answers/`, and each has one owner, which alone deletes there. Segments will be one more kind of opaque file.

A vault's place and the secret that its key is derived from are in a node's configuration, and not only in its data, since a restore starts from empty disks. Whether a vault is
attached, and the allowance, are in the catalog, and reach each shard through its own log.
