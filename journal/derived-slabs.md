# Slabs that are derived from the last ones

## The problem

A job on the newest day pins the last load, and that state needed [a whole build](slabs-in-nodes.md): 9 seconds of one core for 60 million rows. Jobs that waited for it filled the node's window, so others got 429.

## Jobs that wait

- **A job that may wait for a build leaves the window** for a pool that is 16 times as large, and keeps that place until it is computed. So callers who leave still can't start unbounded work.
- **While a build is under way, a job that would need another is held back before its charge,** so that all such jobs pin one load. It first asks its home whether it would pay: a retry, a free answer and a job without budget go on at once.
- **While no node with the rows can build their slabs, such a job gets 503 and is not charged.** That is after a lack of room, or three failures in a row. The home's own queue was not used, since a claim doesn't say that it runs in lanes, and plain scans must go on.
  The refusal shows that the disk lacks room for a size that follows from the shape. Free room follows the padded files, as it does for a load's refusal. The analyst is never told the cause.

## Deriving

A night's load changes only a table's last segments. A segment's name is the hash of its bytes, so a set notes the names that it was built from. A later build *keeps* the first segments whose names are the same, whatever the loads were.
It decodes only the rest. Each lane's kept rows are copied from the earlier planes, moved up by the number of rows that the lane has gained. The lanes of a word that move equally far take one loop.
Patients keep their lanes unless a whole build would give them [another tier](bugs/lanes-moved.md#derived-slabs-drifted). Empty slots get new random bits, so no bit of a removed row is left. A table that keeps under two thirds of its segments is built as before.

## What its time can show

1. **Whether a build derives, and from which segments on, is public.** Each load stamps the segments that it covers, so [their names change](what-a-load-makes-cold.md#the-rule) whatever the rows are. A segment that is not yet merged has no name here.
   Which earlier set is in memory follows from shapes and earlier jobs. An erasure covers every segment, so nothing is kept through one.
2. **The allowance follows from the shape and those numbers of segments.** It has a part for each vector of the planes, and gives the segments that are read again twice their share of a whole build. The seats spin until it is used up, as before.
3. **So a derivation that ends within its allowance shows nothing new.** Which lane a patient has now depends on earlier states, but no job's instructions or addresses follow from that.
4. **The allowance is no longer a bound on all rows that the shape could hold.** The work grows with the rows of the last segments, and with the patients who change their lanes. If the last segments have far over twice their share of the slots,
   or a large part of all patients rise a class in one load, the build overruns, and shows the first of 2, 4 and 8 allowances by which it ended. One patient changes that only if the work ends within their own time of such a moment.
   That time is at most a few copies of the tallest lane: one for them, and one for each patient who is displaced in turn. This is the limit that slow disks already had, and `ration_slab_builds_overrun_total` counts it.

A whole build also checks that each patient keeps the schema's limits. A derivation checks only the rows that it reads. Loads enforce the limits, and that check is a second one.

## What was measured

`bench/night` ran on one node of four cores, with 60 million rows, 20 jobs a second, a vault and the cap (10, 10⁻⁷). The night is 12 loads. Other programs shared those cores, with 45 to 85 runnable threads on the machine's 32.
Each row is one run, so small differences mean nothing. Charges were checked, and values were not. The figures are the slowest job in seconds, and a quiet node's was 0.15 to 1.5.

| | One load | A night | An erasure | Jobs that got 429 in the night |
|---|---|---|---|---|
| Before, with loads that replace | 7.6; 8.4 | 14.6; 14.8 | 10.3; 10.0 | 34%; 39% |
| Derived at 120 ns a vector, and waiting outside the window | 1.9 | 8.4, with two overruns | 10.3 | None |
| At 160 ns, with older sets dropped at once, and loads that append | 2.7 | 4.7 | 11.1 | None |
| And builds that never rest for light users | 2.7 | 3.9 | 7.5 | None |

**The aim of 2 s is missed.** A derivation's allowance is 2.6 seconds of one core, against 9.8 for a whole build. A job in a stream waits for two, and for a tick or two before each. An erasure still needs a whole build.
Waiting outside the window was run by itself only once, while the machine was far overloaded, and 11% of jobs then got 429.

Half of a derivation's work is the first touch of its fresh pages, and copying is under a tenth. So the next step is to write into the pages of the set before the last, or to share the planes of tables that did not change.
After an erasure, the lanes of the erased could be emptied in place of a whole build.

- **Whole builds overrun often on that busy machine.** Of 17 for buckets of 6 million rows, 14 did. Seats spin, and so use up the allowance, while another's task waits for a page or a processor.
- **With loads that replace, the replay twice found a day's spend above its sum.** Such loads fold the counters of slices, which the replay didn't model. [It now does, and agrees](trial-of-projects-and-upkeep.md).
- **The slowest plain scan after five erasures of 30 million rows took 2.0 s,** now that [a checkpoint can overtake it](waiting-for-a-tick.md#the-argument).

## Shorter builds, which overlap

A job in a stream of loads waited for two builds, each with 0.4 s of ticks and 1.3 s of allowance. Two changes shorten that.

**Held jobs go on 250 ms before the allowance of the build ahead of them can end.** They are then charged, and their own build waits for its ticks while the other still spins.

1. That moment is the start of the allowance, plus the allowance, less a constant. The start follows the touching of pages, and the allowance follows from the shape and from earlier overruns. So it follows from no row of this build, and shows less than the build's end did.
2. The later build's ticks hide the applying of loads as before, and its allowance begins only when it has its seats.
3. Jobs that come later are held behind that later build. So at most two are under way, but for jobs whose charges a load falls between, as before.

**A derivation has three fifths of the work, and two thirds of the allowance.** The margin between the two is no less than before, so point 4 above stands as it is. Whether a build derives, and how many segments it reads, are public.

| Step of a derivation | Seconds of one core, before | After |
|---|---|---|
| Finding each lane's kept rows, by a sweep in place of a search | 0.20 | 0.03 |
| Laying out the lanes, with their reads of memory in a loop of their own | 0.22 | 0.07 |
| The loops over all patients' numbers, in order and for one source in place of four | 0.21 | 0.08 |
| All of its work | 1.15 | 0.70 |

The allowance fell from 0.90 to 0.59 s for each of four seats. On a busy machine the work took 0.43 to 0.68 of the old one in 6 builds, and 0.34 to 0.72 of the new one in 20. None overran.
On a quiet Zen 3 the slowest job of a night took 3.5, 3.5 and 3.4 s before, and 2.5, 2.4 and 2.2 s after, in turn. **The aim of 2 s is still missed.** The overlap alone, with the old allowance, gained nothing in one run.

That wait is two builds of about 0.95 s, and one's ticks. A build takes 1.4 times its allowance, since the jobs that the last one released share its cores. Touching its fresh pages adds 0.02 to 0.7 s, which writing into
the set before the last would save. That set's bits could then outlast an erasure, so it was not tried.

A second reading found no hole in the overlap. It found that derivations [moved more patients than a job's jitter allows for](bugs/lanes-moved.md), with or without these changes. That is mended.

## What stood in the way of 2 s in 0.6.0

These are twelve loads on one busy node, with scans on all four cores. A build takes 0.3 to 0.5 s for its ticks, 0.02 to 0.6 s to touch its pages, and 1.35 s for an allowance of 0.9, since jobs share the cores.
A job that comes just after a load, and just after a build of the load before has begun, waits for two of those: 3.6 s.

| Option | Result |
|---|---|
| A small load's trial waits for a build that jobs want, so that no job waits for two | The slowest job took 2.4 s. But the loads took 21 s in place of 9, each had its own build, and so twice as many jobs waited. Not kept. |
| A quicker derivation, with a lower allowance | The work is 1.4 s of one core, and its profile suggests that it could be halved. A third of the allowance is for steps that seats can't divide, so the slowest job would take about 2.7 s, with less margin against overruns. Not built. |
| Sharing the planes of tables that did not change | Whether any patient has changed lanes follows the rows, so the allowance could not count on it. |
| [Building before the commit](foreseen-erasures.md) | A trial that is repeated would show two counts of one load. |
