# Does the cluster still stop at ten million jobs?

[The baseline](baseline.md) all but stopped at 10.2 million stored jobs, which is a year of the expected load, and a larger cache had only put that off.

It does not stop now. At `fe9cf2a`, one run of `bench/history` stored 11,158,265 jobs on three nodes, on a real disk, with no wrong answer. The last two rounds of 30 seconds each answered
all of the 9,000 jobs a second that were offered, at a p99 of 35 ms. [Another page](earlier-figures.md) has the figures after the fill.

The rounds ranged from 486 to 9,010 jobs a second. Other work kept the machine's load between 20 and 250, and the slowest rounds were the first ones, so they say nothing of the history.
For the same reason this run cannot show a gradual slowing, nor explain the one time-out that the baseline saw at a million. Nothing was changed for it.

## A year of jobs with a vault

For release 0.7.0, one node on four cores stored 11,000,599 jobs of 900 analysts. Each was a count of an empty dataset, over a week to three years, and nobody checked the answers.
Its ledger then took 3.4 GB of disk, and its answers 3.5 GB. It was restarted with `memory_mib: 1024`, and given an S3 bucket in memory on loopback, which failed one call in a hundred.
Each figure is from one run, on a machine whose load was 60 to 100 on 32 cores. Release 0.6.0 was not run at this size, since it can hardly finish a snapshot of 900 parts on such a store.

| Step | Result |
|---|---|
| Memory, at its peak in any step below | 776 MB. While it filled with `memory_mib: 4096` it was 1,420 MB, with 75 MB of filters and 10 MB of accounts. |
| From a start after a kill to an answer | 6.9 s and 4.0 s just after a flood of jobs, and 0.7 s in a quiet moment |
| From an attach to the next answer | 40 s, in which the ledger's 3,567 MB were sent in 1,695 parts, each once |
| From that attach to health, with a kill on the way | 108 s. Of 3,363 MB of answers, 0.9 MB were sent twice. |
| From a start to an answer, after a stop in an outage | 0.9 s, and under 0.1 MB were sent |
| The snapshot after a day's 30,000 jobs, twice | 93 MB and 98 MB of 3,580 MB, each in 15 s and about 35 s of processor time. For this, a build had its day shortened to 40 s. |
| The drill, after those snapshots | It passed in 87 s. |

**Jobs wait during an attach** until the whole ledger is in the vault. All of it is missing, but on a link of 10 MB/s that is six minutes.
If the shard's leader changes meanwhile, the next one begins again, since two replicas store the same state in different bytes.

[Another page](narrow-catch-ups.md#measured) has three stores with a year of answers.

## A small node with a century of rows

A node of 1 GiB takes minutes for its first cohort job on 110 years of OMOP. That is not fixed. The lead blamed the buffers of the slabs' build, but a profile of the first 25 seconds shows more.
The collector took 37% of the processor, because the live heap of 250 MB had reached its limit of 256 MB. In about a minute the node made 38 GB of garbage, of which 74% came from the merge that builds each segment, and 19% from the build's reads.
With `block_memory_mib: 384` the job was still unanswered after 90 seconds, and the node peaked at 1,154 MB. So neither a pool of those buffers nor a smaller cache would be enough.
