# Dropping stored answers

**Problem.** Eleven million answers a year stay for good, and some sites may not keep records so long. A dropped answer must never be paid for again under its ID, and
must not look lost to repair, status or the audit. The options were weighed, and only the chosen one was built.

The ledger needs no change. A job's record has its answer's hash and time, so it still binds the ID and signs the receipt. The store sorts keys by time, so a period is one range.

| Who decides that an answer goes | Why not |
|---|---|
| Its home, by an entry | One more entry for each job on the busiest leader, and a walk through its records. |
| The catalog, by a cutoff that a node moves each hour | All nodes agree. But one wrong clock drops every copy of everything, and the audit gains 8,760 changes a year. |
| **Each node, for its own copies** | Chosen. An answer is gone only once all of its keepers' clocks agree. |

Three things follow from that choice.

- A reader asks the keepers even if its own clock says that the period is over. And if every node denies having an answer within ten minutes of its end, it counts as dropped and not lost.
- A node that was away may have missed a longer period. So it drops only as of the last moment at which its catalog was known to be the newest.
- A longer period must not turn what the shorter one dropped into a loss. The catalog keeps how far the old one had got. That time is one node's, so it only explains, and never drops.

**One period for the cluster,** and not one for each dataset. A key doesn't name its dataset, and those of release 0.2.0 never can.

**Shared tables** are answers too, and must stay. A flag in each record would have made every drop read every record. Their keys are filed under the second of their charge
in place of the millisecond, which is before any real time. Filing them after all others was my first idea, but the index skips a look-up for any key later than its newest, and would then never have.

**Reuse** of an answer in its last second would give a new job nothing to retry. So the last tenth of the period is closed to it.

A file is rewritten when it is a quarter dead, which one that is mostly tables never becomes. Under a period, each file with any dead record is rewritten once a day.
