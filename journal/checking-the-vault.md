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

Up to about 12 GB of reads a day, and 1.4 GB more for each group. A small vault is read whole within minutes. In a large one, damage or a lost pack can go unseen for weeks, and a new leader of the catalog starts from the beginning. A drill reads everything at once, and a rebuild mends everything.

## Why the status can't show all damage

A store can change a file's bytes and keep its name, length, time and tag. Every call but a read of that file then gives what it gave before. So a status that is never wrong must read the whole vault each time, and is out of date when it ends.
A file of rows that is cut short or overwritten [is found by the next listing](bugs/overwritten-rows-in-the-vault-go-unseen.md).
