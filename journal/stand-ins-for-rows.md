# Stand-ins for rows that are out of reach

## The problem

[A job waited](bugs/job-waits-for-absent-day.md) for as long as all holders of one bucket were down, though its shards had majorities and the vault had every file.
A scan could already fetch from the vault as its last resort. But no job was charged while the search found a file on no node, so none got that far.

## The rule

A node wants a live file if all of these hold. Its ordinary maintenance then fetches it, from the vault.

1. Its search has found the file on no node for 30 seconds, times its place among the bucket's nodes that are up.
2. No other node reaches the keepers, and the vault is not known to lack the file.
3. It reaches a majority of some shard whose jobs read the file.
4. The file leaves twice the disk's reserve free.

The others' searches then find the file there, and jobs are charged. While no keeper is up, a scan's last resort goes to the first such node, and only then to the job's own.

## Why nothing else changes

- **No job is charged on a guess.** It still waits until some node has the files.
- **No copy counts for more than it did.** The layout is the same. A fetched file is surplus, as after a hand-over, and goes once all keepers vouch for theirs.
- **Erasures.** Only live files are wanted. Once a checkpoint has passed them they are swept like any other, and an erasure is complete only when every node has listed its folder.
- **Time.** No job starts a fetch. A waiting job sees when the fetch ended, to within the seconds between two searches, as it does when a replaced node catches up. One patient changes that by about a microsecond. The first scan is cold, and has the usual allowance.

## Choices

| Question | Not chosen | Why |
|---|---|---|
| When is the job charged? | At once, since the vault has the files | A node with no room, or a vault that fails, would leave it paid and waiting. |
| Who fetches? | Each job's node | Every node would end up with the bucket, and its slabs. |
| | The catalog names a new keeper | That needs the catalog's majority, and the replacement after ten minutes already does it. |
| Does a node that is alone fetch? | Yes | It would copy the whole dataset, for jobs that it can't charge. |
| From when does a turn count? | From the bucket's first doubt | After one lost file every node's turn would long have come, and all would fetch in the next short outage. So any newly missing file starts the count again. |

A first version wanted no file if it could not read the disk's usage, which the simulation's disks don't give.

## What it costs, and what is left

On seven real nodes with three killed, a count was answered about 35 seconds after the kills, and then a cohort query. Before, the count still waited after 100 seconds.
A bucket that takes over 30 seconds to fetch is shared with the next nodes, and the first then copies their parts when it scans. One that takes over four minutes still breaks promise 5, as does a vault that is away too.
