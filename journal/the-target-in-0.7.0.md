# The target in 0.7.0

## The questions for separate machines

Processes on one machine share a cache and a clock, have no slow host and pay little for a packet. So these need the target's 200 machines, with 40 shards, 5 billion rows, the real cap and a vault.

1. What do 0.6.0 and this release give on the same machines: at 50 cohort jobs a second, at the peak and at twice the peak?
2. Why are the same few nodes last in every cluster? Is it their roles in the ledger, or their buckets?
3. What does each change of this release gain there by itself?
4. What do a zone's cut and a power cut cost, and does the audit pass after them?
5. Do small jobs collapse at 6,000 a second while the cap still has room?

Ten nodes first rehearse the steps: spreading the vault over several servers, and putting back the same loaded state for each build.

## The method

Release 0.6.0 loaded the rows, once with 40 shards and once with one. Every build then began from a copy of those disks and that vault, and so also upgraded them. [The manual](../docs/performance.md#many-machines) has the final figures, of 90b61994,
and [another page](where-the-time-goes.md#release-070) the tables. The vault was eight single MinIO servers behind a small proxy that hashes names. One cluster served both for trials and for the final runs, since a second would have had other hosts.

## What each build gave

These have 40 shards, and are in the order of their runs. Each adds many changes, so **only the leaders' spread was tried by itself here.** The other changes' own gains come from models and single machines, and are on their pages.

| Build | What is new | 50 jobs/s: median; p99, ms | Peak | Leaders in the slow group |
|---|---|---|---|---|
| 1f7192b3 | | 291; 920 | 103, of 120 offered | 2 |
| a5d23959 | [Fewer writes for a charge](a-charge-on-40-shards.md), [one rule for overload](room-for-short-jobs.md), circuits shared by form, and the longer delay that lanes need | 225; 705 | 104, of 200 offered | 2 |
| 5059dcf8 | [Dispatchers](dispatchers.md), and [shorter scans](shorter-scans.md) | 205; 600 | 131 | 2 |
| affd34b5 | A closer bound for the delay, and paced rounds. Its data was on another kind of disk. | 235; 705 | 133; 125; 129 | 2 |
| The same, with a first spread of leaders | | 194; 539 | 153; 151; 147 | 0 |
| 8ce9aea7 | Plain scans are dispatched, and rounds are no longer paced | 238; 668 | 119; 107; 112 | 2 |
| 90b61994 | The spread that is kept | 255; 595, and 207; 556 | 128; 131; 121 | 1 |
| 1f7192b3 again | | 311; 1,002 | 97; 94; 96 | 2 |

## Why the same nodes are last

The catalog spread leaders over nodes and zones, and knew nothing of buckets. So groups had from none to three. A leader spends about a fifth of its core more than a follower, which is 6% of what a group has for scans.

**But the leaders were not the main cause.** One group's five machines were slower than the rest in nearly every run, and it also had two leaders. At 8ce9aea7 it was never idle, while the next busiest group was 19% idle and the mean 29%.
A saturated machine here gets only about 86% of its core, and the rest shows as taken by the host.

I first calculated that even leaders would gain 2%, and nearly left them alone. Spreading them gained 16% in one pair of runs, and 13% in the other. That is partly luck, since it was the slow group that lost leaders.
The first spread also counted the catalog's idle leader, and happened to leave that group no shard's. The one that is kept counts only shards. I did not pick its seed for these machines.

| Way to spread | Result |
|---|---|
| Move only crowded leaders, to the least crowded member | Sticks with a group or a zone over its share, also when such a leader must move |
| Random moves that never raise the sum of squares, from a fixed seed (kept) | Ends even, or one leader short. A change of nodes can move most leaders. |
| Store it in the catalog's placement | Not tried. That knows nothing of datasets, and would have to change as they grow. |
| By measured load: a saturated group gives its leaders away | **Not built,** and the best next step. The row with no leader in the slow group suggests 150 a second, which is 1.57 times 0.6.0. |

## Why groups still share no work

With even leaders, the busiest group is never idle and the mean one 13% of the time. So perfect sharing would gain about a fifth at most. Twice as many buckets, with other partners, would double a job's calls and its delays, and delays alone are 16% of a node's time.
That would cost what it gains, unless one call covers two buckets. It needs one choice over all groups for each job, where each dispatcher now chooses alone. This is calculated, and I measured no smaller buckets.

## Overload, a zone and the power

- **Release 0.6.0 did not collapse here** at 2.6 times its peak, though 39 jobs paid and got 503. Both releases answer more under such a flood than with 120 clients, and by that measure the gain is 1.2 times and not 1.33.
- **Small jobs did not collapse** at 6,000 a second while the cap had room (affd34b5). So the earlier collapse was probably a spent cap. The sender ran out of 32 GiB while it checked 800,000 answers, so those are unchecked.
- **A zone's return** took 5.1 and 4.8 s before [its mends](a-zone-returns.md), and 2.8 s after. The hand-back of leaders ten seconds later takes 2.3 s, and is not traced.
- **The power cut** took 17 s at affd34b5, with 1.1 million jobs stored, and 3% of jobs got 429. Nodes took 6.6 s to start, and then all built slabs and sought their files at once. With builds put off until the replicas open, and one keeper asked first, it took 11 s at 90b61994, and 3% still got 429. [Its page](power-cut.md) has the rest. It was not run with one shard, or with 0.6.0.

## Mistakes in the method

Copying a vault's server with its bin of deleted files filled its disk. Putting the vault back while some nodes still ran froze the shards, as it should. Both runs were void.

## After the last fixes

Vetoes, intents and stand-ins came after these runs, and change what shards write and say to each other. One machine can't show what that costs where a job waits for the slowest of many shards and hosts. So two questions remain:

1. Is the release as fast as 90b61994 on separate machines, and how does it compare with 0.6.0?
2. Does a zone's cut, which now brings vetoes, still cost no wrong answer and leave a ledger that verifies?

A quarter of the target answers both: 50 machines, 10 shards and 1.25 billion rows. Each machine then has as many rows and replicas as at full size, and one MinIO server holds the vault.

Release 0.6.0 loaded the rows, and the builds took turns from a copy of those disks. The release was at the fix for hung disks, before its last changes to slow vaults. Each peak is 12 s with 120 clients.

| Build, in order | 50 jobs/s: median; p99, ms | Peaks |
|---|---|---|
| 0.6.0 | 184; 681 | 73; 76 |
| The release | 124; 414 | 97; 99 |
| 90b61994 | 134; 418 | 97; 94 |
| 0.6.0 | 190; 821 | 83; 76 |
| The release | 146; 546 | 94; 92 |

So the later fixes cost nothing that these runs can show, and the peak is 1.24 times that of 0.6.0. The peaks are lower than on 200 machines for all builds, and I did not look for why. IDs were bound, so intents played little part.

A zone was then cut off for 25 s at 50 jobs a second. All 3,612 jobs were answered, the slowest in 1.6 s, and the export verified with all answers. Charges were checked against the ledger, but no value against the exact one.

The first run of 0.6.0 was replayed by the newer program, whose check then expected its own prices, and failed. With 0.6.0's program it passed. One start was void, since the nodes' shared memory showed them that their disks had been put back.
