# What a job costs the node that takes it

## The problem

The ledger alone answered 0.3 of what PostgreSQL does behind HTTP, and the aim was as many. Batches reached 24,000 a second, of an aim of 100,000.
**Both are still missed.** On 8 cores that also ran the load, PostgreSQL held 25,000 a second. Offered 12,000 and 16,000, Ration delivered 10,700 both times,
where this release's first job path (`9973de4`) gave 8,400 and 5,600, and 0.2.0 gave 10,300 and 7,800. Those are single runs on a busy machine, and include the ledger's and the scan's own gains.

## The roofline

PostgreSQL's rate leaves 320 µs of a core for a job, load generator included. 100,000 a second on 16 cores of this kind leaves 160.
These are µs a job over three nodes, by `perf` at 9,000 jobs a second, before the changes below. The cores are virtual, and their host was busy.

| Part | µs | Of which no design avoids |
|---|---|---|
| The load generator | 92 | 25: one write and one read |
| `net/http`, with its system calls | 68 | 25: the same |
| Token, admission, decoding, planning, the reply | 95 | about 10 |
| The receipt's signature | 29 | 14, with the quickest library |
| Scanning empty days, noise, and the answer | 93 | about 15 |
| Asking the ledger, and storing the answer | 65 | about 10 |
| Three replicas, with their logs, stores and transport | 140 | about 60 |
| Go's scheduler, collector and stacks | 90 | |

So the floor is near 160 µs for single requests, and 110 in batches. The second aim needs every part at its floor at once. No function has 5% of the
profile. The same code takes several times as long as in a loop by itself, which we put down to cold caches: a job touched 78 kB of new memory, in 470
allocations. It is now 49 kB in 280. The machine has no counters for cache misses, so that is a reading and not a measurement.

## What was tried

One run of the same build differs from the next by more than any of these gains. So two clusters ran at once on the same cores, at 4,500 jobs a second
each, and we compared their nodes' time for a job. Two of the same build then differ by 2.5%, so small gains are not certain. The rows marked * ran in turn, or alone.

| Change | Gain by itself | Kept |
|---|---|---|
| Keep recent plans (`pipeline/plans.go`) | 3.0%; in batches 2.5%. Planning fell from 21 µs to 8. | Yes, unless the steward has limited reuse, since a quick plan shows that somebody asked |
| No goroutine waits while an answer is stored | 1%; in batches 2.7%. Thousands of 16 KiB stacks were parked for 200 ms. | Yes |
| A loop of our own in place of `http.Server`, with `http.ReadRequest` and one write (`ad61d96`) | 6.2%; 5.0% | No. It notices no client that hangs up, and can't stream. Putting those back is most of what it saved. |
| A profile-guided build | None in three pairs, and 27 more allocations, as `sha256.New` escapes. A build took 39 s. | No |
| Huge pages for the heap * | 1% | No |
| `GOGC=400` * | 2%, and a worse p99 | No |
| Signing with `curve25519-voi` * | 14 to 17 µs against 28 in a loop, which is 2% of a job. `circl` took 28. | No. Its newest version is of 2023, and it would hold the key that receipts rest on. |

We had expected most from the profile-guided build and from huge pages. The first saves instructions, which are not what is short.

**One signature for a batch,** over a Merkle root, was weighed and not built. A retry through any node must give the same bytes, so the tree would have to be
logged, and a job's reply would wait for the rest of its batch. It could save 5%.

**Compressed replies** were not built either. They save bytes only where a network costs the node's own core, and cost about 100 µs for a large answer everywhere.

## What is left

Trimming gives a few percent at a time. A real step needs a job that is not a goroutine with two contexts, three timers and its own messages: one loop that
takes a batch through admission, the ledger and the scan as arrays. That would be a second job path, with its own cancellation and fairness to prove, for
a workload of empty days. In the standard mix at overload, the path outside the scan and the ledger was 470 of 1,590 µs.

## A second round

The aims were 10 times DuckDB on the mix and on varied queries, and a ledger no slower than release 0.3.0's. [The manual](../docs/performance.md#peak-rates) has the results.

| Path, on 16 cores | Limit | Reached |
|---|---|---|
| The mix, from rows | 12 MB a job at 67 GB/s: 5,600 jobs/s if nothing else took time | 3,900, in release 0.3.0 |
| The mix, with totals | 3.4 MB a job by calculation, and then the ledger's 0.85 ms of a core: about 9,700 | 5,900 |
| Varied scans, on one Zen 5 core | 0.36 ns a row, which is what those take that only read and count pairs | 0.98 ns |
| The ledger alone | The floor above: 100,000 | 18,000 |
| The mix under a real cap | Its delays, which took about 7 ms a job: 2,300 | 1,600 |

| Change | Gain by itself, from profiles unless it says otherwise |
|---|---|
| [Running totals](running-totals.md) | About 40% of a job of the mix |
| [Scattering only the rows that pass](failing-rows.md) | 11% to 22% of varied scans, timed |
| A file's sections are in a list, and not a hashed map | 1.3% of the mix |
| A job that shares a plan also shares its compiled scan | 1% of the ledger alone |
| A node checks once that its own buckets are ready | 0.4% of the ledger alone |
| A body with plain names is not parsed again for repeated ones | 0.6% of the ledger alone |
| Tighter loops over a large histogram's cells | Not measured. Those loops were 16% of a node's time for medians by many groups, which are 3% of varied jobs. |

With both builds at once on a busy machine, a job on empty days then took the nodes 599 to 736 µs, and 616 to 726 in release 0.3.0. **But the peak is still 7% lower** at the median. The replicas' loop
has grown from 10.5% of the time to 14%, partly for filing each answer for reuse, and that loop runs on one core.

**Answers from shared tables.** I guessed that the busiest analyst's [share](../docs/architecture.md#admission) limits them. On 16 cores it doesn't: the slower of two runs held nobody back at all.

**What is left.** Under a real cap, the delay is three quarters of a job. In a full node's profile of varied queries, scans are half, and nothing else has over 7%. A median by 200 groups has nearly a million cells, and hashing
them for the noise's key is part of every stored answer's bytes.
