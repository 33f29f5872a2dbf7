# Comparing only what a store may lack

## The problem

Answers are never deleted, and at 30,000 jobs a day each is a file of its own. After a year a listing of one store has 11 million names on 11,000 pages.
For one missed write, release 0.6.0 listed all three stores from the start, kept a hash of every name in memory, and began again if any page failed.
Every crash of a node then came to do that three times over.

## The design

1. **A label says which answers a store may lack.** A pack's name has the time of its first charge. The process that sees a miss adds that time to a *span* in the labels. A catch-up lists only the folders of that span, and all that is not answers.
   A lag with no span covers everything.
2. **After a crash, the span runs from an hour before the node was last alive until now.** A node that doesn't know when that was takes a day.
3. **A comparison goes in batches** of at most 50,000 names, which it finds by splitting a prefix. It remembers the batches that are done, and carries on from there after a failure.
4. **All stores that are behind share one listing** of each store.
5. **A failed page of a listing is asked for again,** by its own token.

## Why that is safe

No rule changes for when a write counts, when a store is believed, or what is deleted. A file that was confirmed is in two stores without any catch-up, and a lost store is still revived from all of both others' files.
What must hold is that a store is called `sound` only once it has each file that some process saw it miss.

- Each label has two spans for a store: one for the misses that no catch-up has begun on, and one for those that have been begun and not ended. Beginning moves the first into the second, in the same swap that counts the beginning.
  A catch-up covers the second span of every label that it began in, and ends only in those labels, and only up to the count that it began. So each miss stays in some span of an open lag until a listing that began after it has covered it.
- Release 0.6.0 drops the spans from any label that it writes, which then covers everything. But it writes nothing if the lag is already open, so its misses could hide behind a narrow span. Spans are therefore written only once every node is upgraded.
- A comparison that carries on is the same as one that was slow. It does so only with the same stores in the same lives, and it ends only the lags that it began with.
  A revival carries on only if the store still has the label that its last try wrote. Its cells are revived anew at each try, and a full comparison follows as before.

**What a crash can leave.** A process that dies knew of misses that nobody else does. Those files were either never confirmed, and their owners write them again, or they are in two stores.
Rule 2 gives the third store those of recent answers. An old answer that was being copied again just then, as in a backfill, keeps two copies until the scrub reads it, within a week.

## Measured

`test/known/mended/year-of-answers-is-listed-again.py` runs three nodes on three buckets in memory. Each lists 11 million old answers, which are only names, and the third fails one call in a hundred.

| | Pages of answers listed, in two runs | Healthy after |
|---|---|---|
| The third store returns from ten seconds away | 12 and 15 | 2.0 s and 1.9 s |
| A node is killed and starts again | 479 and 495 | 5.7 s and 8.4 s |
| One whole listing of each store, by calculation | 33,000 | |

Before these rules, neither was healthy within the 60 seconds that it was given, and they had listed 1,303 and 3,584 pages of answers by then.
The rules were not measured one by one. Rule 5 alone would let a whole comparison end, and rule 1 makes it short.
Tidying lists only a dataset's rows, so it never grew with the number of jobs.

## What is left

- A lost store, a growth and the upgrade from 0.6.0 still compare every name, which was not run at this size. Splitting the prefixes adds about half as many pages again, by calculation.
- How far a comparison has got is only in the memory of the catalog's leader. Its successor lists again, but copies nothing twice.
- A span is one range. A store that misses an old answer and a new one is compared for all the time between them.
- Small files of answers are still never merged. In a folder, a year of them makes nearly a million subfolders, whose names a narrow listing still reads.
