# A job was turned away while no copy of one of its days was in reach

**Found by** comparing the promise that a job that fits runs within five minutes with where blocks are kept.

**How it showed.** Three nodes of seven were down, and they held every copy of a day. The shard had its majority. A new job on that day got 503 `data_unavailable`, and ran only if its client kept trying.

**Cause.** The node refused such a job itself. Only one that was queued already could wait for its data.

**Fix.** The node tells the home, which queues the job with that reason. The walk round the queue and the next pass run it once a copy is back. A quote gives the same reason, where it said that the job would run now.

**Test.** `TestAJobWaitsUnchargedWhileItsDataIsOutOfReach`.

**Cost.** The ID is now bound, and the job is charged later unless it is cancelled or its patience ends. If only the job's own node is cut off from the day, the home runs it within seconds.
It caused two bugs, with [short patience](brief-cut-expires-fitting-job.md) and with [a leader's own links](leaders-links-strand-queued-job.md).

## Why it cannot run meanwhile

Let every node that has anything of a day's rows be down or cut off. Take two clusters that differ only in those rows: in one the day's count is 0, and in the other it is far larger than the job's noise.
The nodes in reach have the same state in both, but for hashes of the blocks, from which no rows can be worked out. They receive the same, so their answers have the same distribution. An interval as narrow as the job paid for then misses at least half the time in one of them, and it must cover 95%. ∎

So the job can only wait, or be charged with no answer to give. Waiting leaves it free to be cancelled, and costs nothing if the copies never return.

The proof takes the placement as given. No placement avoids it unless every majority of a shard has a copy of each of the shard's days. Ration keeps blocks apart from shards, so that
[storage and scans spread over all nodes](../data-placement.md): with the default single shard, its three or five members would otherwise keep most of every day's copies. That was not tried.

**Open.** `test/known/cases/job-waits-for-absent-day.py` shows the wait, and is expected to fail.

**Checked** by a second reader, who added the catalog's hashes. The proof is sound for a given placement. It does not show that promise 5 cannot be kept: a placement that follows the shards
would keep it, and a cluster with no more nodes than replicas has one.
