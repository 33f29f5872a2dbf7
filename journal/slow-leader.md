# A leader that is alive and useless

## The problem

Stopped for 0.6 s in every 0.65 s, a leader sent a heartbeat in each gap, so no follower's timer of one second ever ran out. It kept
leading at a median of 277 ms, and the status was healthy. Timers here count ticks, and missed ticks are dropped on purpose, so the
leader itself saw nothing wrong either.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A shorter election timeout | The pauses can be shorter too, and overload would cause elections. |
| Followers time the heartbeats, and depose | They can't tell a slow leader from a slow link or from their own pauses, and heartbeats hide a slow disk. |
| The leader times its commits | That includes the work, which any leader would have. |
| **Each node counts the time that it loses,** to late ticks and to long syncs | Chosen. |

Lost time is added to a debt and kept time is taken from it, so the test is losing more than half. One gap adds 0.7 s at most, so a
single pause or a jump of the clock never reaches the 1.2 s at which a leader hands over.

Followers report their own debt with each heartbeat, and get a group only while it is under a third of that. This is what protects a
busy leader: load that slows it slows its followers too. A node that was slow says so for 30 more seconds, which stops the usual return
to the preferred node. It is a third state and not plain unfitness, because a leader that shuts down must still be able to hand over
when the whole machine has been slow.

## Measured

Three processes confined to two cores of a busy machine.

| | |
|---|---|
| From the first stop to the hand-over, two runs | 1.92 s, 1.92 s |
| Hand-overs during 15 s of 6,000 jobs/s, of which 95% got 429 | 0 |

A slow disk is covered by a table of tick patterns and by the simulator, and was not timed on a real one.
