# Auditing a ledger that does not hold still

## The problem

An export reads 40 shards at 40 moments. A three-year job can be charged on the shard read last and absent from the one read
first, without even a hold. That looks the same as a charge that somebody removed. A verifier that rejects it cries wolf, and one
that accepts it misses the plainest fraud.

It is the normal case. We took 11 exports while `ration bench` ran at 2,000 and 6,000 jobs a second, and every one had such jobs:
from 8 to 275.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Pause jobs during the export | An auditor could stall the cluster, and jobs would depend on shards that aren't theirs. |
| Read once, and demand completeness only for jobs with a receipt | Without `--answers`, a part removed from one shard would pass, as would one shard rolled back. |
| Compute a consistent cut on the node | The node must match every job across shards before it writes, so its memory grows with history. The logs' orders also differ, so cutting one job's part can cut other jobs, and so on. |
| Read twice, and tell the verifier where the first round ended | Chosen. |

The first round notes each log's length. A charge within that length was decided before the second round started, and a decision
comes after all its holds. So the second round sees, on every other shard, a charge or a hold. The node matches nothing and only
copies pages, and the cost is one more small read of each shard. `TestEveryCutOfALiveLedgerVerifies` interleaves the protocol with
both rounds at random.

A forger can claim a first round of length zero. That gains little: a job with a receipt must be complete anyway, and any job
that shows on one shard counts against the cap on all its days.

## An answer newer than the export

We wanted to skip these, and can't. A receipt that points past the end of a log is also exactly what a rollback leaves. A time in
the receipt would not help, since the forger writes the export's time. So it is rejected, and the message says to export again.

## Hash chains, not Merkle trees

A tree gives short proofs to somebody who lacks the log. An auditor needs the whole log anyway, to add it up, and a chain costs a
shard one hash and 32 bytes of state. The catalog has no stored chain at all: the verifier hashes its lines, the signature covers
them, and the next audit compares. Receipts therefore don't pin the catalog's history, only that their user and load are in it.

## Numbers that went through another library

Our first reader moved the decimal point in the text, so as never to round. That was a wrong guess: the engine already writes every
number as the shortest form of a double. Reading through a double is shorter, and also accepts libraries that print 17
digits. Only `charged` can have more digits than a double, so the receipt has the cost as a string.

## Where the time goes

On a shared 32-core AMD EPYC at a load average of 50 to 60, with 1.03 million jobs in 4.8 million charges:

| Step | Wall | CPU |
|---|---|---|
| The export alone | 8.3 s, 8.3 s | 21 s, 23 s |
| With 993,764 answers of 1 KB | 15.7 s, 20.8 s | 126 s, 121 s |

Parsing and receipts run on all cores. What stays on one is the chain and the join of parts into jobs, about 6 s, of which a third is
misses in one map. For small answers Ed25519 is two thirds of the work on a receipt, about 70 µs. One key signs everything, so a table
of its multiples would cut that, and the Python verifier does so. In Go we kept the standard library: an auditor has to trust this
code, and a few seconds in a million receipts aren't worth our own cryptography in both verifiers.

Python with 100,000 answers first took 293 s of CPU, of which the export is 63 s. Each forked worker's garbage collector walked the
whole ledger, and so copied it. With `gc.freeze()` before the fork it took 140 s.

## Memory that does not follow history

Both verifiers kept every job in memory, for three joins: the parts of a job by attempt, charges and receipts by job ID, and both by seal. A year's
11 million jobs took 3 to 8 GB. Each join is now a sort on disk and one pass. A receipt names a place in a log, which looked like a fourth join, but the
charge at that place must have the receipt's job ID, so the join by ID finds it.

Only sorting was built. Partitions by hash need no merge, but one seal that a dashboard reuses a million times fills one partition, and their number
must follow the file's size. A pass over sorted records holds one job at a time, whatever the skew. Go has its own sorter, and Python uses SQLite's, so
the two still share nothing.

The machine was at a load average of 35 to 260, which says little of wall time, so these are processor seconds. They too rose with the load.

| History | Go before | Go after | Python before | Python after |
|---|---|---|---|---|
| 11 million jobs, 1 shard | 60 s, 3,513 MB | 60 s, 138 MB | 154 s, 7,009 MB | 160 s, 73 MB |
| with an earlier export and 6 million answers | 611 s, 5,453 MB | 724 s, 273 MB | | |
| 11 million jobs, 40 shards | 89 s, 3,342 MB | 103 s, 181 MB | 265 s, 7,639 MB | 318 s, 91 MB |
| with an earlier export and 6 million answers | 670 s, 5,798 MB | 695 s, 334 MB, with the first batch size below | | |
| with an earlier export and 1.5 million answers | | 361 s, 256 MB | | 1,586 s, 438 MB |
| 2.3 million jobs from a real cluster of 40 shards | 27 s, 924 MB | 36 s, 173 MB | 86 s, 1,706 MB | 117 s, 93 MB |
| 200,000 jobs with 110,000 answers | | | 65 s, 6,248 MB | 65 s, 428 MB |

Memory is the sum of the processes' resident sizes, which counts a forked worker's shared pages again: that is most of the 6,248 MB.

- Python's workers are now started afresh, and there are at most 9. I had guessed 26 MB for each, and 12 of them came to 533 MB in all. On a machine with
  many more cores than that, answers take longer than they did.
- Go first sorted in batches of 12 MiB and let any number of parsers run. Invented answers then took 334 MB, but the real ones, of up to 15 KB and more,
  took 414 MB. A soft limit on the heap alone gave 348 MB, and in one run nearly doubled the processor time. With batches of 6 MiB and 32 parsers, about
  100 MB is live, so the limit seldom binds.
- The tests' ledgers fit in one batch, so every forgery would have passed without touching a file. Each now runs again with batches of 150 bytes, and must
  get the same report.
