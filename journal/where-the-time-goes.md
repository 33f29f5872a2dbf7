# Where the time of a job goes

## The questions for separate machines

A cohort job on 200 machines takes about 250 ms, its slowest 1% take a second, and 100 jobs a second overload a cluster that is a third idle. One machine can't show why, since it has no slow machines and no network, and its nodes share one cache.

1. How much of a job's time is the ledger on 40 shards, and how much the scans of 40 groups? How long is the tail of each?
2. What do the machines do meanwhile, and why is the last one last?
3. What changes at the peak, and at twice the peak?
