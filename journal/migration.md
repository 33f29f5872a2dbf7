# Moving stored datasets to segments

## The problem

Releases up to 0.3.0 kept one block for each day. Those datasets must move to segments by themselves, or there would be two ways to load for good. Meanwhile jobs run, nodes die, and some charged jobs still need blocks that a later load has replaced.
A charge pins a load's version and history, so neither may change.

## Options

| Option | Verdict |
|---|---|
| Load the current blocks again, as one new load | Every day gets a new version. That ends the free reuse of answers, and strands the pinned jobs. The limits would also drop rows a second time. |
| Build a first checkpoint straight from the current blocks | Jobs that pin replaced blocks need the old store until the last of them ends, which may be never. Each keeper must also fetch every block, to use a fifth of it. |
| **Give each old load its parcels** | Chosen. After one entry in the catalog, the dataset is like any other whose loads are not merged yet. Pins, repair and the vault need no new case. |

## The steps

1. Once every node runs 0.4.0, the catalog's leader reads each block that a job may need, and stores its rows as parcels of the load that made it. A parcel also has the block's former and doubted patients.
2. It counts the parcels' copies, and commits one entry that lists them.
3. The keepers apply those loads, whose kind drops no row, and make a checkpoint as they would after any load. Jobs still read the blocks, so none waits for this. Loads do wait.
4. The checkpoint ends the migration. Jobs read segments, and the nodes delete the blocks. No block ever reaches a vault: one that is attached meanwhile counts as filled only once it has the parcels.

## Why it is safe

| Danger | Why it can't happen |
|---|---|
| A node dies half-way. | Before the entry, the parcels are like those of an uncommitted load, and the next leader makes the same ones. After it, they are as durable as any load's. |
| A load of blocks commits meanwhile. | The entry names the last load's history, and is refused if there is another. A load of blocks is refused after the entry. |
| A job needs a replaced block that was not copied. | A block is passed over only if the ledger says that no job needs it, also after a restore. If that were wrong, the job would fail and not count zero: a bucket marks a day without a parcel as lost. |
| A patient is given days again. | A block lists all who were ever kept on its day, so the current blocks are the whole record. |
| Blocks are deleted too soon. | A node deletes them once its catalog has the checkpoint, whose files were counted on the nodes and put in the vault first. |
| A job pays for time at the lower price of segments, and reads blocks. | The lower price belongs to a new revision of the schema, which the checkpoint makes. A node that knows the revision no longer reads blocks. |

## Lost days

If every copy of a current block is lost, the block may only be on a disk that nobody has mounted. Migrating without it would make the loss final, and would then delete the file when it came back. So the dataset stays on blocks until
the file returns, or a steward starts to replace a lost day. That load has always meant giving the block up.

## What it takes

Single runs on a busy machine, with the data in memory. The first two are `bench/upgrade`, in which eight clients go on asking while the nodes are replaced. No job failed, and exact counts by day were the same before and after.

| Visits | Nodes | From the last node's upgrade until healthy | Slowest job | Peak memory of a node |
|---|---|---|---|---|
| 6 million | 3, of 3 cores | 9 s | 0.2 s | 0.7 GB |
| 60 million, in 101 loads, with clients that pause | 3, of 3 cores | 72 s | 2.2 s | 4.5 GB, with no `memory_mib` |
| 60 million, with no jobs | 1, of 1 core and 4 GiB | 59 s | | 2.5 GB |

One mistake showed only on a real folder. The lower price of time made a repeated request buy slightly less noise, so the stored answer of 0.3.0 no longer counted as accurate enough, and was paid for again.
The search for such answers now assumes the price of day blocks.

## The layout of a day block

A day block has a segment's planes and orders, but NULL is last in every column, the run column may have 2,048 values, and one
checksum covers the file.

| Part of format 4, little-endian | Bytes |
|---|---|
| Format number and row count, then zeros | 64 |
| Each order's columns, in tiles of 8,192 rows, plane by plane | 1,024 a plane; the last tile's are rounded up to 64, or to 8 under 512 rows |
| Keyed hashes of the patients | 8 a row |
| Each order's run lengths, one for each combination of codes | a varint each |
| Only in format 5: the hashes of patients who had rows here before a reload, for [`days_per_year`](../docs/loading.md#the-limits-on-a-patient) | 8 each |
| Checksum | 4 |
