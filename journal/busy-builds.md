# Builds of slabs on a busy node

## Two problems

- **The standard mix was a quarter slower than in 0.5.0,** just after a load. A profile showed why: each node was building the slabs of five buckets, which no job of that mix reads. Steady scatters had no part in it.
  A build was one user among 900, but convoys keep few turns waiting, so it got most of the cores that it asked for.
- **Most builds overran their allowance on a busy machine,** and so showed their time within a factor of two. The allowance was the sum of all seats' time. While one seat had lost its processor, the others spun and used it up.

## Leisure

If no job has wanted slabs on a node for ten minutes, each seat works for 4 ms, and then rests for up to 124 while other work wants a quarter of the cores. A job in lanes, or an erasure, ends that at once.
Whether a seat rests follows from requests alone, and it rests alike in its work and in its spinning.

| Option | Why not |
|---|---|
| Build only for datasets whose lanes were lately used | The first study of each morning would wait for a whole build, on a node that was idle all night. |
| Leisure for each bucket | Builds take their seats in order, so one at leisure would hold up one that is wanted. |

## Why a busy machine no longer causes overruns

1. **Each seat has its own allowance, and only the slowest seat's time counts.** No seat goes more than 3 to 12 ms ahead of that one. So a stall of any seat, however long, uses up no more than that.
   Which seat loses its processor follows from other programs, and seats pause and wait alike whatever they do.
2. **All work that is long is on a seat.** The loops over the patients' numbers were not, so their stalls counted. They were 30% of a build's longest path on the standard mix's visits, which have 3 million numbers in a bucket.
3. **The allowance has a part that seats can't divide,** for those loops and for a single segment. A bucket with few slots for each number gets few seats. Segments are dealt to the seats by their size, since data grows with the years.
4. **Fresh pages are touched before the allowance begins.** How many they are follows from the shape, so that time needs no hiding. It was up to half of the work, and the least even part.
5. **An overrun raises the allowance** of that bucket's later builds of the same kind, by the factor that it has just shown. That is halved after each week without one, and [later more seldom](paying-for-overruns.md#what-was-kept). So a slow disk or processor does not show at each load.

### A second reading

A build's end still followed its work, with no overrun, if the node had other goroutines to run. With an allowance of 100 ms, work of 10, 40 and 70 ms ended after 510, 527 and 603. An idle seat gave way to them every 8 µs, and counted that time. A task did neither.
Now both give way once for each quantum that counts, and once after each task. The same trial gives 600, 601 and 607, within a spread of 30.

A long step was taken for a stall, so its excess went straight into the build's time. The thread's own clock now tells the two apart. My first mend of that showed the steps the other way round, since a long one gave way only once.

### What is left

If every processor is wanted, the time of the goroutines that read segments adds to the build's. That follows the files' sizes, which are padded unless they are small.

An overrun is still not paid for. It takes a processor that is a quarter slower than the busiest that was measured, or a slow disk, or a stall of a goroutine that reads for the seats. That goroutine's time must count, since a segment's size follows its rows.

I tried to pay, on paper. With a delay of 100 ms of jitter, the worst patient of the health dataset loses 7 × 10⁻⁶ of a day's cap for each day and build. Ten years have some 50,000 builds, so no reserve covers that.
Making the limit noisy fails for the same reason: it bounds each overrun's loss, and not their number.

## Measured

A node with 6 million rows was restarted six times on four cores, beside eight programs that copy memory there, and whatever else the machine ran. Before, 7 of 9 builds overran. Now none of 7 did.

The machine otherwise had 50 to 110 runnable threads on 32 cores. These are the parts of an allowance that the work used.

| Build | Part |
|---|---|
| A bucket of 12 million visits, with only 1 and 4 | 1.4 to 1.7 |
| The same with 2 and 3 | 1.0 |
| And with 100 ns more for each slot, if its patients' counts don't fit the cache | 0.62 |
| 60 million rows of `ration synth health`, whole | 0.46 to 0.78 |
| The same, derived | 0.54 to 0.80 |
| Derived when a second table is first loaded | 0.83 to 1.09. Most patients then change their lanes, so that is now a whole build. |

The standard mix just after a load is [level with 0.5.0's again](../docs/performance.md#peak-rates). Leisure was not timed apart from [even scans](even-scans.md). Those runs also overlap the keepers that are still applying the load.

**A night's loads still hold jobs up for 4 to 5 s,** since a job waits for two derivations of 1.1 s, and for ticks before each. A derivation's profile is flat: a third of it is work for each lane, a third copying and random bits.
