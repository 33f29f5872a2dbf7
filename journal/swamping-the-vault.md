# A busy or distant vault

## A cluster that swamps its vault

200 one-core nodes loaded 5 billion rows into a MinIO of 12 machines, and never finished. About 1,600 writes of parcels and segments were under way at once, among 170,000 objects.
The records' writes queued behind them and took seconds. That began an outage, which failed commits and checkpoints, and each new try at a checkpoint put all its files again.

| Cause | Change |
|---|---|
| No bound on a node's bulk calls | Each node has a window, as in TCP. It halves when a call takes 300 ms longer than the quickest, and grows more slowly the more nodes there are. |
| A checkpoint's second try put every file again. In a test in which every third write failed, it never ended. | A node remembers what it has put for that checkpoint. |
| Each of a node's 40 parallel writes read the catalog's record and the ring when their lease ended, and each slow parcel wrote a probe. | Callers share one check. |
| Three chores listed all rows at once, each under a timeout of two minutes, which no listing met. | Only silence ends a listing. Two chores take turns, and rest three times as long as they have listed. The tidier lists a second time only if a file is known to be missing. |
| After a restore, each parcel of a load under way counted as a stray, and began a tidying. | Files that are not committed yet are no strays. |
| One slow write of the catalog's record threw a load's trial or a merge away. | Those are proposed again for 20 seconds. |
| Every node read the record of a group without a leader twice a second: 400 calls a second for each such group. | All nodes together read it about 20 times a second. |

The last may explain 400 readings a second on the idle cluster, but that was not seen again: 16 idle nodes with 8 shards made about 28 calls a second, most of them for labels and records.

In a model of a store that serves 500 files a second, 200 nodes with 40 writers each now keep it 99% busy, and a record's write takes at most 0.8 s. Unpaced, 8,000 writes would queue for 16 s.
A first version began each node at two calls and added a quarter in each round trip. Three nodes then reached only 3,700 of a store's 5,000 files a second, so both numbers now follow the size of the cluster.

## A job's wait for a distant vault

Three nodes ran under a real cap, with MinIO behind a proxy that added 200 ms. Each figure is from one run of 15 seconds, on a machine that other work kept busy.

| Median, or p99 | Before | After |
|---|---|---|
| One shard in all, 15 jobs/s | | 0.34 s |
| Two shards, a job on one, 15 jobs/s | 0.76 s | 0.33 s |
| A job across both | 0.88 s | 0.65 s |
| All jobs at 200 jobs/s | 1.82 s, 14.0 s | 0.56 s, 0.80 s |

A write carries all that was applied during the one before, so each takes a job one and a half round trips. Writes of one record cannot overlap, since each needs the last one's tag. Three things added to that.

1. **The lease on the vault's key** cost a reading every two seconds. It is now renewed ahead. This alone took a job on one of two shards from 0.76 s to 0.50 s, at 2 jobs/s, in samples of only a dozen.
2. **A job's ID is claimed at its analyst's index,** which is usually another shard, and that reply waited for the vault too. A reply that only says "these new IDs were free" now leaves at once.
   It always did so in an outage, so a restore could always forget such a claim. After any restore the homes tell the index of all their jobs again, and ask each other meanwhile. Conflicts, moved IDs and holds still wait.
3. **A job kept its place in the window while it waited.** It now lends it. A fixed wider window would also let more jobs queue for busy cores. A loan ends when the job can run, and only as many places are lent as the vault's distance explains.

## A new leader in a silent outage

An allowance is used only once a call has failed. A new leader's first reading took its whole timeout of 30 seconds to fail, so jobs stalled for 35. Its node's own checks had been failing all along, and now count as that failure. In the same test the slowest job then took 0.33 s.
The start of a silent outage still stalls jobs for about 9 seconds, until the old leader's calls time out.
