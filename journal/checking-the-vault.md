# Checking the vault

## The problem

Release 0.4.0 took a file to be in the vault from when it was written. Testers emptied a bucket, expired its packs and flipped bits. Each time the status stayed healthy, the nodes still had everything, and a later restore lost it.

## Options

| Option | Why not |
|---|---|
| Only the drill checks | It needs a person, and mends nothing. |
| Read everything every hour | A terabyte would cost far more to read than to keep. |
| Delete a damaged file, so that one rule puts back missing ones | A read can be damaged on its way. Deleting a frozen shard's only log for that would be a loss. |
| Trust a pack's name | It has the times of its answers, but not their keys. |

## What was chosen

Each kind of file is compared with whatever names it, and is only ever overwritten or superseded.

| Files | Named by | Listed | Read | Mended by |
|---|---|---|---|---|
| A group's snapshot and chunks | Its record | By its leader, after any failure, and every 30 s to 4 minutes | One at each listing, 16 KB/s | A new snapshot |
| Rows | The catalog | By the catalog's leader, every 30 s | In turn, 64 KB/s | A copy from the nodes |
| Packs of answers | The ledger's list | As they are read | In order of time, 64 KB/s | New packs from the nodes |

## Why it is safe

- Only a leader that may replace a record ships a snapshot, by the path that every snapshot takes. A check never changes the record's head or its ceilings.
- A file of rows is named by its hash, so a copy can only put back the same bytes. It follows a shipped barrier, so a fenced cluster puts back nothing that was erased.
- An extra pack is harmless, since an answer never changes.
- A false alarm costs one needless copy.

## What it costs

At first each kind was read at a fixed rate, about 12 GB a day in all. A terabyte of rows then took half a year, and a new leader of the catalog started from the beginning, so it might never end.

## A round that ends within a week

| Option | Why not |
|---|---|
| A rate of the vault's size over a week | The size of the answers is known only once they are listed, which is most of the work. And an outage leaves the round late. |
| A fixed rate for some days, and then as fast as possible | The whole of a large vault is read in one burst, with little time left. |
| Progress in the catalog | An entry for each step, kept for good and shown to auditors, and a gate on the release. |

A round starts at 64 KB/s, and doubles its rate every six hours. That needs no size, and makes up for outages by itself. The next round begins once the last one's bytes would have been read at the first rate, and at most five days after that one began. So a vault of up to 28 GB costs what it did, and a larger one a fifth of its size each day.
In `TestAScrubEndsEachWeekAtAnySizeThoughItsProcessKeepsChanging`, behind a simulated link of 200 MB/s and with a new process each hour, a first round of 100 MB took 21 minutes, of 10 GB 15 hours, of 1 TB 54 hours and of 20 TB 92 hours.
One node does the reading, so its link bounds the size. Beyond that, the status says that the check is overdue.

The progress is a file in the vault for each of rows, answers and logs. It is not written while the leader knows of damaged rows that it has yet to mend, or a new leader would go on past them. Logs are now read by the same rounds, since a group's leader also began again at each election.

## Why the status can't show all damage

A store can change a file's bytes and keep its name, length, time and tag. Every call but a read of that file then gives what it gave before. So a status that is never wrong must read the whole vault each time, and is out of date when it ends.
A file of rows that is cut short or overwritten [is found by the next listing](bugs/overwritten-rows-in-the-vault-go-unseen.md).

## A bucket that gains versioning

Only attaching looked for versioning, so an erasure could be called complete with all its rows left as old versions. Refusing writes would turn a setting into an outage. Asking only whether versioning is on misses what was written before it was suspended. So an erasure lists the versions of the dataset's files, and is complete only if none is noncurrent.
That takes a right which the manual never asked for. Without it, the erasure is complete unless some node has ever got a version's ID, which it notes in the file `versioned`. Ration deletes no version itself: somebody turned versioning on to keep them, and should decide.

## The scrub's pace in 0.6.0

Other damage shows only when a file is read, so no status can rule it out. The catalog's leader therefore reads all rows,
answers and logs in each store, in rounds. A round starts at 64 KB/s for each of the three, and doubles that rate every six hours, so a
terabyte takes about 54 hours. A large vault is read once in five days, and a small one far more often. The
progress is kept in the vault, so a restart or a new leader carries on. If no round has ended for a week, the status says
that the check is overdue, and the cluster is not healthy until one does.
