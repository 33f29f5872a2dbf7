# A first history of five billion rows

## The problem

A new dataset had five buckets, and they were cut only between loads. So five groups of nodes had to take a whole history, and then cut it three times.
And a history comes from many senders, each with all ten years of its own patients. Each such load decoded every stored row and wrote every segment again, so the work grew with the square of the number of senders.

## A stated size

The schema's `size` gives the patients and the rows that the steward expects. It is one more lower bound in the rule that already cuts buckets, so it also works on a dataset that has rows.

**Why it is private.** The size is a setting, like the cap, and no row moves it. It enters only by a maximum with values that already follow from noisy counts: the size class, the number of buckets, and the size of a bucket's next area of numbers.
The thresholds and their noise are as before. An empty bucket has no secret seed yet, so cutting one draws no noise and opens no area.

| Option | Verdict |
|---|---|
| Guess the size from a load's first parcel | One patient's rows would count thousands of times, and the noise would not hide them. |
| Fix the buckets in the entry that creates the dataset | A second rule, and no help before a backfill of an existing dataset |
| Cut by the stated size, and let areas open as patients arrive | 500,000 patients who come in many loads get 789,000 numbers, which is past the 750,000 at which a bucket is cut. The target would have 80 buckets. |
| **Also size the first area for the stated patients** | 641,000 numbers and 40 buckets. Chosen |

**A second reading.** The stated size holds: it enters `growthOf` and `withRoomFor` only beside a maximum. But "as before" hid a fault. The noise on a class's end was keyed by the key of the patients' hashes,
which every loader is given. A source could work out the threshold, and so learn the exact count of all sources' rows at the moment that the class rose. The noise now also takes the seed of the dataset's first load, which never leaves the nodes, and which cutting a bucket keeps.

A third reader agreed. Every bucket applies the first load, so all nodes draw the same noise, and no withdrawal, which has no seed, can come first. A migrated dataset is a little weaker: its seed is
derived from the same key, its first load's ID and the digests of that load's blocks. So whoever sent that load may be able to work it out. That was a steward, since earlier releases had no sources.

## Rows beside the segment

A load of more than 28 days that removes nothing from a run leaves that run's segment as it is. Its rows become an *addition*: in memory at first, and in a file of the node's own once a bucket has a million such rows. The next checkpoint folds all additions into the segment.

The load must still know which places each of its patients has left. So a run remembers the patients and the sources of its rows, in one bit each. If a day's patients are all strangers to the run, and the load can't remove any of its rows, nothing is read.

**Why every copy still agrees.** A day's rows are a set, and a segment's bytes follow from that set. The rule decides each patient alone, so a stranger's verdict is the same on an empty day as on the full one. Additions are derived state, like all else after a checkpoint:
no manifest names one, and a node that loses one derives it again. `history_test.go` now also sends parts of histories, and still compares a copy that never merges with one that does so at random.

**What it shows.** A scan never reads an addition. It gets the same segment as before, built in memory or written first. Whether a load shares patients with earlier ones changes the time of its commit, which already followed its rows.

| Option | Verdict |
|---|---|
| One load with many senders | Its catalog entry would list 460,000 parcels, and hospitals don't send their pasts on one day. |
| Several segments for a run | Every scan would pay for it, and the number of segments would follow the rows. |
| Tell strangers by the record of kept days | That is one for all tables, so a patient's labs always meet their visits. |
| A mask of days for each table, run and patient | About 300 MB a bucket, against 35 MB for one bit |
| **One bit for each table, run and patient** | Chosen |

A second reader found no way for copies to differ. A load skips reading only if it removes nothing and none of the day's patients is among the run's owners, and those only ever grow.

Checkpoints had the same fault. One followed every half second of quiet, so one could follow each part and write everything again. The quiet is now twice the last merge's time, up to 20 s, and under a stream of loads the wait is five times that time.
A first bound of 4 s was too low: with parts of 50 million rows from two loaders, a checkpoint still followed nearly every load. The random part of the wait grows with it. The longest wait shows a merge's time five times as large, so one patient moves it by some tens of microseconds, and the random part is then at least half a second.

### What I got wrong

I expected the rows to be the cost. At ten years a part has only a few rows for each day and bucket, and the fixed costs were larger. These runs loaded 40 parts of three tables, 50 million rows in all, into one node on a very busy machine.

| Build | Buckets | Processor time of the node | Its peak memory, with no limit set |
|---|---|---|---|
| Additions as a map of days (9a87c54d) | 40 | 1,729 s | 6.4 GB |
| Additions as bytes, small lists sorted by comparing, and only three earlier states kept | 5 | 170 s | 1.8 GB |

The two differ in their buckets too, so they don't show what each change gained. In the first, 27% of the time went to counting the unmerged rows of every run before each run. In the second it was still 21%, and a counter has since replaced it. A later run with that counter took 151 s and 1.7 GB.

## One large trial at a time

A history of 600 loads stalled. Slower keepers gathered trials without end, and a silent keeper of the queue let every waiting load pass. Since d1ec8502, a bucket tries one large load at a time and
skips one that is committed already, and a load that gets no reply from the queue's keeper asks the next node. A second reader asked four questions of that, by reading alone.

| Can it | Verdict |
|---|---|
| Deadlock? | No. A trial takes `trying`, then `turn`, then a place for long work. Whoever holds `turn` waits only for a trial that is past `turn`, and never for `trying`. |
| Starve a load? | No. Trials take turns in order of arrival, and any one keeper's reply is enough. Dry runs and abandoned trials take turns too, so each can delay a commit by one trial. |
| Fail a load that should pass? | **It could.** It knew a committed load by its seed, and erasures, retirements and reclaims have none. So one that another had overtaken was "committed already" on every keeper, and could fail as an outage in place of running again. It now compares the ID too, and `trial_test.go` has the case. |
| Make a node fetch a bucket that it doesn't keep? | Only as before, when every keeper has failed. A load is committed only after a keeper's reply has ended the asking. |

A keeper of the queue that counts as up and never replies costs each request 3 s, which is also how long a place lasts at the next node. Places then lapse, and a further load can pass every few seconds. That wastes trials, and can't commit a wrong one.

## Under faults

Eight clusters of three nodes took 377 loads in 30 minutes: parts with and without shared patients, late rows, resent sources, deletions and repeated keys. Most had a stated size, and six spilled at 4,096 rows.
There were 146 kills, pauses, and emptied or full disks. All 506 answers matched DuckDB's counts, exactly or, under `days_per_year`, within a noise of 4. Another 19 jobs got no answer at their one try.
Seven clusters ended with the same files on every node. In the eighth one node had ten more, which were not examined.

## What is left

- Parts that share patients with earlier ones write nothing again, but they read the runs that they meet. That work still grows with the square of the number of parts.
- A keeper holds the kept days of all its patients in memory. That took about 0.9 KB a patient during a backfill of ten years, so 4 GiB suit about 2 million patients.
- Commits are serial, and each has a cost for every day and bucket. So a few large parts load sooner than many small ones.
- A job on many days of an unmerged history has it merged first. A stream of such jobs during a backfill brings the rewriting back.
