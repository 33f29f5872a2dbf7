# Many jobs in one request

## The problem

A page of panels took a request for each, and the ledger alone had a third of PostgreSQL's rate. The aim was 100,000 jobs a second in batches. **It was missed: about 24,000.**

## The design

A batch shares only the HTTP exchange. Each job is admitted, paced and revoked as a request of its own, so no limit needed a second form.

Replies are lines, written as each job ends. One JSON array in the jobs' order was the first idea, and was not built: the node would hold up to 1,000 answers until the last
was done, and a job that waits for memory which its own batch holds would never get it.

## What was measured

`ROWS=0 ANALYSTS=16 BATCH=500 bench/cluster ledger:40000:5`, with 3 nodes and the load on 16 of 32 cores. Other work shared the machine in bursts, and halved some runs,
so both runs of each are given. Only differences far above that mean anything.

| | Answered a second | Slowest answer |
|---|---|---|
| One job to a request, offered 28,000 | 17,200; 15,000 | 2.5 s; 3.3 s |
| Batches, a goroutine for each job (kept) | 21,200; 15,900 | 1.4 s; 1.5 s |
| Batches, 64 workers for each (`672189c`) | 10,300; 22,500 | 8.2 s; 7.4 s |
| Batches, with a window 3.5 times as wide | 24,400; 25,100 | 1.6 s; 1.4 s |
| PostgreSQL behind HTTP, one job to a request, offered 50,000 | 49,700; 45,600 | 0.1 s; 0.5 s |
| PostgreSQL, the same batches, offered 60,000; 90,000 | 57,900; 30,100 | 0.2 s; 7.9 s |

In one quiet run each, batches held 24,100 of 25,000 offered, and single requests all of 18,000. The load generator's own cost fell from about 90 µs a job to 13.
A page of 12 panels from Python took 8.9 ms, against 27 ms from 12 threads in the same sitting.

Workers were meant to save growing a stack for each job, which is 5% of the profile. No gain showed. And a job that waits for a worker is not yet admitted, so it escapes
the limit on queueing, and waits behind any that wait for budget.

The wider window may gain a sixth. It was not kept: the window is what keeps an overload fair, and one seven times as wide gave 11,300 in a busy run, with jobs
447 ms at the ledger.

## What is left

[A later entry](job-cost.md) has the roofline, and what was tried next.

I had guessed that HTTP, JSON and signing were most of a job. In batches the three nodes use 400 to 500 µs for one, and the profile is flat:

| Part | Share |
|---|---|
| The replicas' loops, with applying | 14% |
| The scan of empty days, of which compiling is 4 | 13% |
| Signing the receipt | 7% |
| System calls | 7% |
| Collecting garbage in the background | 5% |
| Decoding the job; planning it; its noise and answer | 3% to 4% each |

Allocation, of about 60 KB a job, is 14% and lies within those. 100,000 a second on 16 cores allows 160 µs for everything. The leader's loop alone takes about 36 µs a job, on one
goroutine, so one shard can't pass 28,000 whatever is cut elsewhere. That loop comes first.
