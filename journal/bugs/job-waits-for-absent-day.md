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
[storage and scans spread over all nodes](../data-placement.md): with the default single shard, its three or five members would otherwise keep most of every day's copies.

**Open.** `test/known/cases/job-waits-for-absent-day.py` shows the wait, and is expected to fail.

**Checked** by a second reader, who added the catalog's hashes. The proof is sound for a given placement. It does not show that promise 5 cannot be kept: a placement that follows the shards
would keep it, and a cluster with no more nodes than replicas has one.

## Copies on the shard's nodes

**Fix.** Each node with a replica of a shard now also copies every bucket's segments of that shard's days, and the tables of patients. It does so while the dataset is in the first size class, which ends at about 128 million rows.
These copies count for no load's durability. The node scans them only as a last resort, so that it needs no more memory than before. It fetches them while they leave 40% of its disk free, or 4 GiB, and drops them at half of that.

**Cost.** On seven nodes with one shard, each of its three nodes went from two or three fifths of the segments to all of them. That is up to 3 GB of the manual's visits, and is fetched again after each erasure or large load.

**Tests.** `TestAMajorityOfTheShardIsEnoughToScanASmallDataset` and `TestAShardsNodeDropsItsCopiesWhenItsDiskFills`.

**Still open.** The script now states a larger size. A job also waits if its days have a load that is not yet merged and copied. Both could be narrowed further, by more disk and by slower loads.

## With a vault

Both proofs here cut the vault off too. With one in reach, [a stand-in](../stand-ins-for-rows.md) fetches the rows, and the job runs. `test/known/mended/job-waits-for-absent-day-with-a-vault.py` and `standin_test.go` show that. The open script has no vault.

## No placement serves every dataset

Let a shard have *r* replicas, on nodes that can each store *C* bits. A majority is *m* = ⌊*r*/2⌋ + 1 of them. Suppose that every job that fits is answered while only such a majority is up.

1. Take *N* cells, each a day of that shard with a value of each column. Choose *k* so that a job on one cell, at a cost that fits, has an interval of under ±*k*/2. Give each cell no rows or *k*, by a fair coin.
2. Load those rows, and cut off all but the *m* nodes. What they answer then follows from their at most *m*·*C* bits.
3. Any one cell can now be asked for. Its interval covers the truth 95% of the time, so it tells that cell's coin 95% of the time.
4. By Fano's inequality the nodes' bits then share at least 1 − *H*(0.05) > 0.71 bits with each coin. The coins are independent, so *m*·*C* ≥ 0.71·*N*.

This takes *r* as fixed, counts memory in *C*, cuts off the vault too, and gives each row its own patient. So each design fails for some dataset with *N* above 1.41·*m*·*C*, though a cluster with more nodes can store it. The only other choices are to refuse such loads, or to charge a job that cannot be answered. The bound is loose, and says nothing of datasets that would fit those nodes.
