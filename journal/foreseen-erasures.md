# Slabs for an erasure, before its commit

## The problem

After an erasure every job in lanes waited for two long ticks and a whole build: 7.5 to 10 s on 60 million rows. Yet the erasure's trial has written every segment before the commit, while jobs ran on the earlier state.

## The design

At the first long tick after such a trial has ended, its keeper does two more things before it replies.

- It notes that the trial has left no work. Scans after the commit then wait for short ticks, as after a night's load.
- If it has slabs of the bucket, and jobs have lately wanted any, it builds those of the trial's state. No job gets them. They go after two minutes, with the next set, or with any erasure's files.

The build after the commit takes that set as it is, if its layout and its segments' names are the same. If further loads have come, it derives from that set.

## What its time shows

1. **Both steps begin at a long tick,** so they show no more of the trial's end than a scan's wait did.
2. **The build has the shape from before the erasure,** which jobs have already felt. An erasure leaves the counts as they are, so that shape has room. A [merge](merges.md) can raise one patient for each pair, and the number of pairs is public. So it gets as many more of the tallest lanes, up to 2,048.
   The allowance uses the earlier bound on the patients' numbers. No count of a load that is not committed shows.
3. **It is a build like any other,** with the same allowance. Only a steward can cause one.
4. **Whether its set is used is public.** That is only if its load was committed directly after those that the trial saw. Comparing names alone would show whether a load in between had changed a row.

| Option | Why not |
|---|---|
| Empty the erased patients' lanes in a copy of the last set | It needs their numbers, and a second way to reach the same rows. Jobs would still wait for the copy, and it does nothing for a load that moves rows. |
| Do the same for a night's loads | Each of those draws new counts. A trial that is repeated would show two counts of one load. |

## Measured

`bench/night` on one node of four cores, under (10, 10⁻⁷) with a vault, on a machine with 60 to 110 runnable threads. The slowest job beside an erasure took 10.0 s before, and 0.6 to 0.8 s in four runs after. A quiet node's took 0.56.
Beside 50 merges it took 4.0 s while their set was only derived from, and 0.8 s once it was served as it is. The command waits for the build, which is about 4 s here.
