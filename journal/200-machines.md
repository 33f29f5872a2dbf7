# Two hundred machines

## The questions

One machine has told [what it can](scans-at-scale.md). Its 200 processes share 32 cores, one disk and no network, so these need separate machines.

1. Do 5 billion rows load from 200 senders into nodes of 4 GiB, and does a node then hold at most 2 GB?
2. On that data, what is the p99 of the cohort mix at 50 jobs/s and of the standard mix at 1,000? Is any job refused at 100 cohort jobs/s? What does a real cap's delay cost?
3. On 60 million visits, is the standard mix as fast as in 0.3.0, and does a three-year count of patients take 300 ms?
4. [The four questions about failover](silent-and-slow.md#questions-for-separate-machines).

The aims are stated for 200 nodes, and 40 groups of 5 copies need that many, so no smaller cluster answers them.
