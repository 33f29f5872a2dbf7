# Slabs in nodes

## The problem

A job [in lanes](lanes-compiler.md) needs a bucket's slabs as of the loads that it pinned. [Building them](slabs.md) takes seconds, and that time follows the rows of *all* days. No job pays for it, and it recurs after every load.
So a node must have slabs ready before jobs ask, keep old days served during a night's loads, and [show no build's time](shapes.md#what-the-nodes-must-do). The code is `internal/store/slabstore`, and `lanes.go` in `segmentstore`.

## Which slabs a node has

A *set* is all slabs of one bucket after one load. It is a local copy that never changes, and nothing of it is durable.

- **A job takes any set that agrees with its pin:** one whose last load of the job's days is the pinned one. A load of a table of patients, and an erasure, count as loads of all days. So a job on old days never waits for a night's loads.
- **A holder builds a set when all loads are merged,** and after a restart. A burst of loads has one checkpoint at its end, and so one build. It keeps its newest set. Others go after ten idle seconds or when a later state is built, and it has three of those at most.
- **A node without an agreeing set is not ready,** so the job is offered to the other holders. Only as its last resort does one keeper build the pinned state. Any node can do that, since it fetches the files that it lacks.
- **A job can outlast its dataset's lanes,** since it keeps its engine. If a load has made the whole range too large for slabs, only the job's own days are built, and the set serves no others.
  One row that was dated 1001 had made a waiting job build 4 GB in 80 s, where its days take 18 MB. Such jobs on different days take turns, five seconds apart.
- **A segment that is lost or unreadable is left out,** and the set then serves no job on its days. Otherwise one lost month would stop all cohort queries.

## Why a build's time does not show

1. **The state is given to the build at a tick,** by [the rule for scans](waiting-for-a-tick.md). That hides the work of applying unmerged loads.
2. **The build has an allowance of processor time,** which follows from the shape, the layout, the number of segments and the bound on the patients' numbers. So do its number of cores, its memory, its passes, and whether it goes to a file.
   All of those are public, or [paid](shapes.md) once however often they are seen.
3. **Its cores stay busy until [each has had the allowance](busy-builds.md).** Each *seat* holds an ordinary turn, and spins when it has no task: between phases, during reads of the disk, and after the work has ended.
   Seats pause at the same random intervals in both. Time spent in the cores' queue, or lost to other programs, does not count, so an analyst who fills the queue brings the work no nearer to its allowance.
4. **The set comes into use only then,** and so does a failure. The next build begins only then too.
5. **So a build that ends within its allowance shows nothing but its shape,** to a job that waits for it or to one that probes the cores.

An analyst can cause a build only with a charged job whose pin agrees with no set on any holder. That takes a load of the job's days, so it happens about once for each load, which is public.
A job that was held up until its set had expired causes another. A state is not built again for five seconds, builds take turns on the cores as one user, and step 5 holds for each.

### What is left

- **Work that outlasts its allowance** shows the first of 2, 4 and 8 allowances by which it has ended, and beyond that the second. `ration_slab_builds_overrun_total` counts those.
  A patient who adds *t* changes that only if the work ends within *t* of such a moment. It takes a slow disk or a slow processor. Work of a shape whose slots are nearly all full has the least to spare.
- **A step that can't pause counts as three quanta at most.** A slow first touch of a huge page of the working area can take longer, and the rows decide how many of those are touched, in steps of 262,144 words.
- **Work and spinning use the caches, the memory and the disk differently,** and a job beside a build could feel which it is. That is as for a load's merge.
- **A probe of the cores sees a shape with no charge,** as it sees the bound on the numbers. A steward who deletes an unspent dataset and loads it again draws both anew.
- **A job that is [held back](#a-stream-of-loads) sees the end of a build before its charge.** That is the same moment that a probe sees.

## Erasures

A node confirms an erasure only when it has no earlier set, in memory, in a file or being built, and every machine that ran one has been overwritten. Planes and a build's packed rows are outside Go's heap, and are unmapped at once.
Decoded rows pass through the heap, as those of a merge do. A set's file has no name, and its key is only in memory.

## Memory

Planes may take half of the memory for columns, which is a quarter of a node's. That budget is their own, since the room that plain scans leave follows the segments' sizes. A set that fits has no file.
Any other is written to one, slab by slab, and a job reads each slab's planes of its own columns into a buffer. Columns that jobs use come into memory as far as they fit five eighths, which is room for the cohort mix of 500,000 patients in 4 GiB. The build leaves the narrowest ones there, since on 200 machines the first jobs otherwise waited 13 s for the disk. Plain scans make way for them, even with sections in use. A set never has to be built again because memory is short.

A build deals rows into a working area of at most half as much. If a table's slots don't fit there, it is read in several passes, each for some of the slabs. Each seat reads its own part of the segments,
and has its own counts of each patient's rows. So the seats deal into one array with no lock, and a patient's rows are still in order of their days.

| Option | Why not |
|---|---|
| Files that outlast a restart | They need a format, a stored key, and a rule for erasures on a node that was away. A build takes seconds. |
| AES-GCM | Its tags break up the planes, and one call can't pause. The file is on the node's own disk, so a checksum in memory is enough against damage. |
| The other executor while a node has no slabs | The job has not paid for that executor's delay. |

## What was measured

For builds, the machine had 45 to 90 runnable threads on its 32 cores, so all times are long, and equal runs differed by half. The rows are 60 million of `ration synth health`, in one bucket with 0.68 GB of slabs.

| | |
|---|---|
| A build's work, and its allowance | 6.8 and 9 seconds of one core. Nearly half of the work is the first touch of fresh pages, and dealing. |
| One core and 1.9 GiB, which is the share of 240,000 patients in a node of 4 GiB for 500,000 | It built in 17 s with a peak of 0.48 GB, and served the cohort mix from the file and 0.42 GB of columns, with a peak of 0.95 GB. The full size was not tried. |
| OMOP with 10,000 patients, on eight cores | 0.57 GB of slabs, in a little over a second |

The cohort mix ran through `bench/cluster` on one node of four cores, with 16 clients on the same cores, a vault, the cap (10, 10⁻⁷) and a cost of 10⁻⁶. Shapes, charges and spend were checked, and values were not.
DuckDB ran on four other cores, for a part of the same time. The machine had about 27 runnable threads.

| | Jobs a second | p99, ms | A core's time for a job, ms |
|---|---|---|---|
| Ration | 66; 93; 89 | 1,304 to 1,881 | 35 to 43 |
| An earlier sitting, beside the fault tests | 46; 53; 91 | 1,106 to 2,823 | 34 to 43 |
| DuckDB | 28; 33; 49 | 1,002 to 2,149 | |

Release 0.5.0 had 14 in another sitting. **The aim of 150 is missed.** Half of the node's time is now the delay of the mix's plain scans, which stay on segments. Circuits take a quarter, their own delay 3%, and planning and compiling 7%.
So running several jobs on each slab, which gained 22% of the circuits' time in a trial, was not built. Slabs do have huge pages. A convoy of plain scans leaves as soon as there are fewer convoys than cores,
and jobs in lanes are in none. So few scans should now share a delay, and letting them board until the convoy has a core is the next thing to try.

Wrong guesses:

- **That a seat's time could be taken from the clock.** On that machine 13 of 15 builds overran, since time that a seat had lost to other programs counted. With at most three quanta counted for each, and a longer allowance, none of 6 did.
- **That one core could fill each slab.** The tallest is most of a small bucket, so that OMOP build took 7 s. Slabs are now filled in bands of 256 slots.
- **That a table of patients has one row for each.** It keeps other sources' rows on a second day, and no unit test had those. `test/together` found it.

## A stream of loads

At first each pinned load needed a whole build. With 12 loads half a second apart and 20 jobs a second on four cores, the slowest job took 15 s on that machine, where the aim is 2.
Waiting jobs also filled the node's window, so 64% of all jobs got 429. [Derived slabs](derived-slabs.md) has what was done about both.

## What a holder does, as of 0.6.0

| When | What a holder does |
|---|---|
| All loads are merged, or it has restarted | Builds slabs of that state, on up to eight cores, which it shares with jobs as one more user would. If no job has wanted slabs for ten minutes, it leaves busy cores to others. The earlier slabs serve meanwhile, and go after ten idle seconds. |
| A job comes | Takes any slabs whose last load of the job's days is the one that the job pinned. So a job on old days never waits for a night's loads. Idle cores share the slabs. |
| It has no such slabs | Passes the job on. If no holder has them, one builds the pinned state, and the job waits. If the dataset has since outgrown lanes, it builds only the job's days. |
| Slabs would take over a quarter of its memory | Writes them to an encrypted file that has no name. A job then reads only its own columns, which stay in memory as far as they fit. |
| Its builds keep failing, as on a full disk | Says why in `ration status`, and tries again each minute. If no other holder can build either, a job that would pay gets 503 and is not charged. |
| A segment is lost or unreadable | Builds without it. Only the jobs on its days wait. |
| Patients are erased | Builds the new slabs [before the erasure commits](foreseen-erasures.md), if jobs have lately wanted any. It drops the earlier slabs with the earlier files, and overwrites the memory in which jobs ran. |

A build's cores stay busy for [a time that follows from the shape](slabs-in-nodes.md). A whole one takes about 10 seconds of one core for 60 million rows.
After a load of recent days, a build [copies the older rows](derived-slabs.md) from the last slabs, if those are in memory, and takes about a third of that.
During a stream of loads, a job on their days waits for two builds at most, and for the first of them uncharged. Jobs that wait hold up no others.
