# Waiting for a tick

## The problem

Until a load is in a checkpoint, a job on its days needs a keeper to apply it and to build its segments. The job waited for exactly that work, which follows rows that nobody has paid for.
One patient [added a millisecond](what-a-load-makes-cold.md#the-first-job) to a load's work, and [a fifth of a second for each year](what-a-load-makes-cold.md#a-trial) to an erasure's.

## The rules

1. **A scan's work on unmerged loads begins at a tick of its node's clock, and what it makes is given to scans only at a later one.** Ticks are 250 ms apart, or a second while a load of over 62 days is unmerged.
2. **An erasure decodes and sorts every day that has rows,** whoever it names.

## The argument

A scan at a point after the checkpoint reads only what has been *shown*: a bucket's state, with its changed segments either all in memory or all written.

1. **Whether a scan waits follows from earlier scans and public loads.** It waits unless an earlier wait has shown what it reads. It waits even if the background has long since done the work.
2. **Which segments have changed is public,** by [the rule of stamps](what-a-load-makes-cold.md#the-rule). Whether they are read from memory or from files follows from how many of them scans have asked for. It used to follow from which were written, and a state writes them early once it has a million rows in memory.
3. **Work of under a tick shows nothing.** The scan goes on at the second tick after it asked, whatever the work took. A failure waits as long.
4. **Longer work shows only the tick in which it ended.** All scans of a node share the ticks, so jobs that are sent at chosen moments learn no more than one does. With a wait that each job counted from its own start, they could have narrowed the end down at will.
   [So they could](bugs/job-chooses-when-a-loads-work-begins.md) while the work began as soon as a scan asked.

A scan whose work on a large load a checkpoint overtakes goes on from that checkpoint, at a short tick. That shows only the checkpoint's moment, which any job can see. It used to apply all those loads again, since the node had forgotten its states, and after an erasure that took up to a minute.

The rule is in one function, through which every scan gets its buckets. So it also holds on a keeper that has restarted or is slow, in an outage of the vault or the catalog, and for a charge whose loads lie between two checkpoints.

## What is left

Step 4 is [a known issue](../README.md#leaks-about-patients). If a patient adds *t* to work that outlasts a tick, they change what is seen with a chance of *t* over the tick: 0.4% for a millisecond, or 0.1% after a large load.
To use that, an analyst must know the time of the other rows' work about as well, and [runs of equal work](what-a-load-makes-cold.md#a-trial) differed by a factor of two. The moment of a checkpoint shows as much, since it is the merge's end after a random wait of 0.5 to 1 s, or [longer after a slow merge](first-history.md#rows-beside-the-segment).
What was shown of the last load stays until its merge. But if a full disk keeps a large load from being written, more segments are built than may stay, and they are dropped after ten idle seconds. Then jobs can have its segments built
again and again, and by keeping the node busy can bring that work near a tick. Many such readings tell more than one.
Some moment must follow work that has no bound, unless a slow load is never to be seen. The work also uses the machine's processors and disk while other jobs run.

## Options

| Option | Verdict |
|---|---|
| Shards log only merged loads, so that jobs pin no others | It was the first choice. But an analyst then sees the moment at which jobs get the new rows, which is the checkpoint's, and so has all of what is left above, after small loads too. A shard logs the catalog up to one version, which also carries revocations and other datasets' loads, and no version need be a checkpoint of all datasets. So it needs a second cursor in the shards' logs, the pins and the audit. |
| A job waits, uncharged, for the checkpoint | Under a night's stream of loads the newest day is never merged for long. In an outage of the vault or the catalog, such jobs would wait until its end. |
| A charged job waits for the checkpoint | A charge between two loads of one day is in no checkpoint. |
| Each load commits with its own checkpoint | A history in 200 parts is written 200 times. Only two checkpoints are kept, so a slow job would still derive its state. |
| **Ticks** | Chosen. No format changes, and neither loads nor nodes that are down are affected. |

## What it costs

- The first scan of each unmerged load on a node waits 250 to 500 ms, or 1 to 2 s after a large load or an erasure. During a night's stream of loads, that is most jobs on the newest days.
- Erasing one patient takes as long as erasing thousands did, which was [20 s of processor time for 60 million rows](what-a-load-makes-cold.md#what-it-costs), against 11. The files are the same bytes as before.
