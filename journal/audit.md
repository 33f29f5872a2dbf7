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

## Left as it is

The Go verifier peaks at about 550 bytes a job, so 11 million jobs would need some 6 GB; we did not run that. Sorting the parts on disk
would bound it.
