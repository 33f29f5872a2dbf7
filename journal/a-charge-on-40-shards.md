# A charge on 40 shards

## The problem

On 200 one-core machines the ledger took 88 to 184 ms of a cohort job at 50 jobs a second, against [a limit](where-the-time-goes.md#the-limit) of about 30. Each job caused 30 to 34 writes to the vault, though it pays on about 22 shards.

## The path of one job

The times are medians on those machines, in ms. They are 0.6.0's at 50 jobs a second, but for Raft's, which only a later build logs.

| Step | What it waits for | ms |
|---|---|---|
| To the home, and the reply back | Two messages. If the home is busy, a relay each way, its beat, and the home's own beat. | 8 |
| The home asks each shard | A gap of 12 ms if it has 8 jobs under way, and about 0.1 ms of its core for each message | |
| A shard logs the hold | A round trip, and two syncs in turn: the log, and then its mark | 4 |
| It waits for the write that is under way | Half of all writes began within 3 ms of the last. That one may carry no hold at all. | 0 to 10 |
| It swaps its record | One conditional write of the whole tail, 22 kB on average in the model. After two quiet seconds, a read of the key ring comes first. | 10 |
| **The first vote, half of them, the last** | The slowest of up to 39 | **19; 30; 58** |
| The home logs the charge, and waits for its own write that is under way | | 6 |
| It swaps its record | | 11 |

Writes that no job waited for came from four sources. Each was an entry in Raft too.

- A home tells every other shard of each job's ID, at once. So a job of one week on an old shard made 39 writes.
- A hold's commit had an entry of its own unless another came within 40 ms.
- So had the report of a stored answer.
- After a sliced job, a shard logged two new periods of savings, 100 ms apart, even with no allowance to use them.

On one shard the last two made a chain. Such a write began just as a job's ended, so an analyst's next job waited for it, and then its own report did the same to the job after.

## The model

`BenchmarkCharge` runs the real ledger, Raft, relays and shipping on 200 simulated machines. A message costs 0.12 ms of a core at each end, a write takes 13 ms with a lognormal spread, and each machine stops for 30 ms every 2 s.
I set those costs from [earlier measurements](hot-leader.md#the-roofline). Before any change it gave 74 ms at 5 jobs a second and 102 at 50, with 28 writes a job. Real clusters gave 79 to 98, 88 to 184, and 30 to 34.
It has no scans, slices or stalled writes. Each figure is one seed, and differences under about 2 ms are noise.

## What each change gains

In the model, with the cohort mix on 40 shards. The first three rows were each tried alone, and the others on top of those.

| Change | Jobs/s | Median wait, ms | For each job |
|---|---|---|---|
| IDs and commits wait up to 200 ms for a hold to travel with | 5; 50 | 74 to 71; 102 to 99 | Writes 66 to 37; 28 to 23. Messages 14% and 9% fewer. |
| The record's tail is 32 KiB, not 96 | 5; 50 | 74 to 71; 102 to 97 | A third of the bytes |
| No empty append follows a heartbeat's answer | 5; 50 | None | Messages 11% and 3% fewer |
| A leader at the least beat does not rest | 50 | 96 to 92 | Messages 3% more |
| Three followers of four are served at once, unless the group is hot | 50 | 96 to 91 | Messages 9% more |

| All together | Median; p99, ms | Writes a job | Core, ms a job |
|---|---|---|---|
| 40 shards, 5 jobs/s | 74; 123 to 68; 107 | 66 to 37 | 684 to 476 |
| 50 jobs/s | 102; 148 to 85; 125 | 28 to 24 | 178 to 150 |
| 150 jobs/s | 118; 160 to 106; 159 | 15 | 96 to 89 |
| One shard, 5 jobs/s | 26; 57 to 25; 48 | 1.6 to 1.2 | 18 to 14 |
| 50 jobs/s | 34; 69 to 30; 67 | 0.8 | 5.7 to 5.2 |

These need real processes: three nodes and one shard under the real cap, with MinIO 50 ms away. Each is one run of the whole job, on a busy machine.

| Change | Load | Median, ms |
|---|---|---|
| A shard's leader keeps its look at the key ring fresh | A job of one week, after 2.3 quiet seconds | 118 to 75 |
| With no allowance, periods of savings are 2 s apart, and ride | One client's jobs in turn | 123 to 120 |
| Stored answers ride | The same | 116 to 114 |
| **Both,** since either source alone keeps the chain going | The same | **123 to 69** |

[A stalled swap is also sent again.](second-copy-of-a-swap.md)

**The fixes of 0.7.0 had not slowed a small job.** Three runs each, in turn, on eight quiet cores with a vault in a folder: at 30 jobs a second the median was 8.0 to 8.8 ms for 0.6.0, and 6.9 to 9.0 after the first five changes above. At the peak a job took 3.2 to 4.2 ms of a core, and 3.2 to 3.4.

## On 200 machines

**The median did not move.** These are single runs of 7 to 20 seconds at 50 jobs a second, on the same machines, and other parts changed too.

| Build | The ledger: median; mean; p99, ms | The last vote; the rest | Writes a second | A write: median; longest |
|---|---|---|---|---|
| 0.6.0 | 88; 118; 367 | 58; 28 | 1,686 | 9.9; 339 |
| a5d23959, with the model's five changes | 98 at the median | 65; 36 | 1,394 | 10.5; 105 |
| 5059dcf8, with all | 88; 99; 300 | 65; 23 | 1,255 | 13.2; 134 |

The vault's median write was a third slower in the last run, for a reason that I did not find. It was 11.4 ms at that build's peak, with 2,019 writes a second, so load alone is not it.
The leaders' own medians ran from 7 to 23 ms while nearly all of their commits in Raft took 3 to 6, so the slowest of the vault's machines probably sets the last vote.
That run's p99 came from one change of leader. At the peak it was 2 s, from one leader whose host took 45% of its core.

**Longer gaps between rounds failed.** In 46d52297 a busy home wrote to all shards together, 3 ms apart for each job under way, up to 50 ms. At 150 jobs a second the model had 19% fewer messages and 21% fewer writes at the same wait,
though 2,000 small jobs a second took 126 ms for 115. On the machines the peak was 125 to 133 jobs a second against 131, and a whole job took 235 ms at 50 a second against 205, in one run with other changes. So it was taken out.

## What it costs

- From 8 shards up, an ID takes up to 0.4 s longer to reach the other shards, which widens [a known gap](one-id-two-sides.md#where-ration-stops-short-of-the-proof). Under `dpf-n`, where jobs wait for that message, nothing is delayed.
- A shard that is not busy writes up to three times as many chunks, which a restore reads in turn.
- An idle node that leads a shard reads the vault about once more each second.

No rule of the gate changed: all that left only when shipped still does. The simulation has at most four shards, so it was also run with the longest rides forced on, for 1,076 seeds of all kinds.

## Not built

| Idea | Its gain in the model | Why not |
|---|---|---|
| A vote leaves unshipped, and the home's record vouches for it | 96 to 73 ms, by an unsafe trial | Roll a shard back with its memory to just before the hold. Its state and its record are then those of a run with no hold, so it spends that budget again. It would have to set aside a shipped credit for each home, which the home bounds and repays, and which a home's outage locks. |
| Homes hold budget in advance, and ask nobody | At most to one shard's 30 ms | The same credit, and the other shards would no longer judge limits, slices or fairness. Both verifiers would need a new kind of hold. |
| Write to the vault while Raft commits | 4 ms, twice | A new leader that lacks the record's last entry can't tell a failover from a rollback. |
| The home writes while the shards do | About 20 ms | A restore of one shard could then leave a job charged on the others alone. |
| Scan while the home writes | About 15 ms | A restore would forget the price of that scan's time. |
| Several writes of one shard at once | Up to one write, twice | It needs numbered files in place of the one record, in restores and in three stores too, and more writes. |
| One write for the shards that a node leads | None | With 200 nodes, each leads one at most. |
| Relays only from twice the load | 96 to 87 ms | A leader that is not busy is not spared from scans, which the model lacks. Worth a trial on real machines. |
| A note of the head waits for a quiet turn | None | It gained nothing. |

**So the limit of 30 ms is one shard's.** With 40, a job waits for the slowest of 39 writes and then for one more, and for part of a write before each.
