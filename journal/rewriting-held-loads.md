# A held load outlives an erasure

## The problem

A held load's sender got exit 0, and will not send the file again. Yet any erasure, merge or retirement deleted its rows, since its parcels might have
withdrawn rows, or rows under an ID that had moved to another bucket. With nightly upkeep, a steward had hours to settle each one.

## The rule

**The entry that withdraws rows also replaces each held load by a copy without them.** The node reads the load's parcels, leaves out the erased patients
and the retired days, gives merged IDs' rows to the kept ones, and stores the result under a new load's ID. The held load keeps its number and its place in the order.

| Option | Why not |
|---|---|
| Leave the parcels, and filter them at acceptance | The erased rows would stay on disks and in the vault for as long as nobody settles the load. |
| Have the erasure wait until all held loads are settled | Any token could then put off every opt-out. |
| Write new parcels under the same load's ID | Leases, the vault's folders and every cleaner go by that ID, so each would have to tell old parcels from new. |

## Why it is safe

- **No row is lost.** The new parcels have their copies counted before the entry is proposed, as a load's do. If the entry is refused, the old ones stay.
- **No erased row stays.** The old ID remains as a settled load, whose files every cleaner deletes. An erasure is complete only once they are gone.
- **No held load is missed.** A hold between the trial and the commit overtakes the entry. A token's load that began before a withdrawal is sent again,
  whether or not it would be held, so that tells the token nothing.
- **No old parcel is accepted.** An acceptance that the entry overtakes names the old ID, which is settled.
- **The limits hold.** The copy is what the same file would have brought after the erasure, less rows that the buckets would leave out. It is tried like any load.

A held load that can't be read stops the erasure, until it is readable or dismissed. So does any held load during a rolling upgrade, since a node of
release 0.6.0 would delete its rows. A load that can never be accepted, or whose days are all retired, is still deleted.
A held load may have rows of patients who were erased before it came. Those stay until it is settled, as before.

## Across a growth of buckets

On seven nodes, three loads with keys were held in one bucket, and a stated size then made the dataset grow twice. One was accepted after the first growth, one after an erasure, and one after the second with a node down. Each gave the exact count.
