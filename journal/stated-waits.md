# What a waiting job is told

A job was told when unlocking would make room for it and for the jobs ahead, or that it would probably expire. [In rushes on a new dataset](trying-shared-slices.md#later), none of nine jobs that were told a time ran by it.

`bench/rush` repeats that on three nodes with four shards: 900 analysts each ask five questions under (10, 10⁻⁷), and the hours then pass in seconds.

| Build | Hours | Jobs that waited | Ran | What they were told |
|---|---|---|---|---|
| The forecast | About 100 | 1,934 | 750 | 573 of those that ran had been told that they would probably expire. 143 ran over two hours before a time named. |
| The forecast | 30 | 1,955 | 228 | Seven were told a time within the run, and kept it. One ran before a time named. |
| Only facts | 30 | 1,944 | 227 | The last was told of 1,481 jobs in its queue. None was told a time. |

The first run was meant to last 30 hours, and the machine was too busy to read the jobs that fast. Patience is in real time, so none of them expired, though at 24 hours many would have.
I expected late jobs again, and on this workload the forecast erred the other way. It assumed two things that no step keeps:

- **That the level stays.** It counted the steps that would repay a day's advances. But each step sets the level from what is left, and a rush has just lowered that. Modest jobs that come later also go first, whatever the level.
- **That the last step's pace stays.** A contended day unlocks nothing but what it has lent, so that pace is zero, and the job was told of over three months. Yet advances go on, and they are how nearly all such jobs run.

| Option | Why, or why not |
|---|---|
| Reserve budget for a job that was told a time | It would make the time true. But a later modest job must not wait, and waiting jobs would hold budget. |
| Run the scheduler ahead on a copy of the book | It is exact only if nobody else asks. It also needs every shard's book and queue for each reading of a job. |
| More cases in which no time is named | That was the last mend, and it left the two assumptions. |
| **Say only what no later job can make false** | Chosen |

Two things are of that kind. One is the number of jobs in the queue now. The other is the least wait: a day's room is at most what is unlocked and unspent plus one advance, and the first part grows by at most the policy's fastest pace.
For a sliced job it can grow by a sixteenth of the cap in a step, since what repays other values is spare for its own.

The pace of each block, the sums of what waiting jobs need, and the two kinds of unknown estimate are gone.
The cost is that a job above a tenth of the cap, on a quiet dataset, is told a least wait that may be a twelfth of its real one. The forecast was within 10% there. Either way the job needs its steward.
