# Waiting for cold work

## The problem

The first job on a node to need a column read it from the disk, and the first to need a column of a table of patients made it into an array. Call both *cold work*. The job kept its core meanwhile, and went on as soon as the work had ended.
So its time showed [the segment's size](reading-only-paid-days.md), and [how many patients have a row](unpaid-time.md#the-arrays-of-a-table-of-patients). No day pays for either.

## The rule

**A scan that finds something cold gives up its core, and comes back after a time that follows from public and paid numbers alone.** The work is done meanwhile. That *allowance* is 5 ms and the sum of these. A sum of over a second is divided by the cores that share the work, but stays a second at least.

| For each | Time |
|---|---|
| Section | 0.25 ms, and 2 ns for each byte that it would have in a full segment |
| Array | 40 ns for each of the bucket's patient numbers |

A *full* segment has its days' share of the rows at which the dataset's size class ends, or a row for each number on each day that a patient can keep, if that is less. The class and the numbers are noisy counts that [the reserve](../docs/privacy.md#sizes) pays for.

## The argument

1. **What is cold is public.** A section or an array counts as warm only from the end of some scan's wait, however long ago it was made. So a second job can't test whether the first one's work has ended. It finds the same things cold, and waits its own allowance.
2. **The allowance is settled before the work begins,** by a pass that reads nothing.
3. **No core's turn follows the work.** The scan has read no row yet, so it leaves with no delay. In a convoy it keeps its seat, and reads nothing there.
   The places that bound a node's cold work are kept until the wait ends. [At first they were not](bugs/second-job-times-cold-work.md).
4. **So work that ends within its allowance shows nothing.** A failure waits as long, unless the disk hangs.

## What is left

- Work that outlasts its allowance shows the first of 2, 4, 8 and so on allowances by which it has ended. That takes a slow or busy machine, a read of gigabytes, or a month with far more than its share of the rows. A patient changes that only if the work ends within their own few nanoseconds, or one page's microseconds, of such a moment.
  The work also uses the machine while other jobs run, as [a load's does](waiting-for-a-tick.md#what-is-left).
- **On a node that lacks memory, sizes still show.** Its scans read [in legs](scans-in-legs.md), which have no allowance. One would not help: which sections find room follows from their sizes, and a job can tell which did. [What such a size can tell](sizes-that-prove-nothing.md) is bounded.

## What it costs

By calculation, the first job to read 40 planes of one period in five buckets waits about 40 ms, and a second for three years. That recurs on each node for each column that a load, an eviction or a restart has made cold.

## Options not taken

| Option | Why not |
|---|---|
| The node's ticks, as for unmerged loads | Every cold job would wait 250 to 500 ms. Ticks are shared because all jobs see one load's work end. Here each job has a wait of its own. |
| An allowance for the largest segment possible | One segment may have all of a bucket's rows, so each cold job would wait for seconds. |
| Counting each section in the cache at its full size | Three years of a small table would fill gigabytes of it. |
| Fresh noise on the cache's limit | An analyst can test the limit again every five seconds, and average that noise away. |
