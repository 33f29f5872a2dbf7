# Shipping only what the vault lacks, and clearing up after a failed snapshot

## The problem

A year of 30,000 jobs a day is a ledger of about 3.6 GB, or 900 parts of a snapshot in release 0.6.0. That release sent all of them again after one failed write, under a new ID, and left the old ones
in the vault until it was full. It also sent all of them before any job could run, whenever the few entries that the vault lacked were no longer in the leader's memory.

## The design

1. **A replica keeps every entry that is not noted as shipped.** The newest 32 MiB are in memory, and each savepoint puts the rest in the replica's store. A new leader continues the vault's log from them.
2. **A snapshot is sent a few parts at a time, from one export.** A part that fails is sent again under the same name, and so is a chunk. After the last part, the leader lists them all before any record may name them.
3. **A leader deletes the parts of abandoned snapshots,** which needs no write, and so works in a full vault.
4. **A leader gives up a snapshot that it can do without,** if the vault can be read and has taken neither its next part nor the record for 10 seconds. Rule 3 then frees the room.

## Why that is safe

Rules 1, 2 and 4 change nothing in what a record means. Entries that are read back from the store are believed only if their chain of hashes leads to the hash that the replica stored for the last of them.
Otherwise, as in a store that 0.6.0 wrote, the leader sends a snapshot.

Rule 3 is the only new deletion. It must never delete a part of a snapshot that a record names, now or later. A leader L deletes a snapshot's parts only if all of these hold:

- L may replace the record, and neither that record nor L's own draft or upload has the snapshot.
- Either that record has an entry of L's own term, or L's calls have kept failing and it can't ship.
- Two listings show the same highest part, and L has led for 10 seconds between them. At most 250 ms are counted between two of its turns, so a pause does not count.
- After the second listing, its highest part is marked as an inner one, or is as large as 0.6.0 made only those. So the snapshot is unfinished, and no record has named it yet.

Only the snapshot's own writer W could still finish it, and name it.

- **W is not a later leader of the same Raft group.** Its parts would then have been listed after L was deposed, and Raft ends a deposed leader's term within two election timeouts, which is far less than 10 seconds of turns.
- **W is not of a later epoch,** since L reads the record after the second listing, and deletes nothing if its epoch is later.
- **If W is an earlier leader,** then it has been paused or hung for those 10 seconds, or it would have stepped down too. Once any record has an entry of L's term, W lacks the head and can never swap.
  In a cluster that ships, that is the end of the proof.

A group that was rolled back while the true one still runs has two leaders, but that too ends with the first entry that either ships.

What is left is a group that can ship nothing in L's term, as in a full vault. W must wake, finish its upload, list its parts and land its swap, all before it hears of the new term.
Its listing fails if L has deleted anything. So L must also be paused, just between reading the highest part and its first deletion, for all that time. A writer of release 0.6.0 makes no such listing, so there W's pause is enough.
The record then lacks files until the leader's next check replaces them, which is at most 30 seconds and one snapshot later. Data is lost only if a majority of the group's disks is lost in that time too.

No rule can close that gap. Only a swap of the record can fence W, a full vault takes no swap, and a paused upload has the same files as a failed one.

A second reader killed one leader in mid-upload and paused another for 14 seconds. Their parts were deleted, and [the restores](reusing-parts.md#why-trimming-is-still-safe) lost nothing. A full vault was not tried.

## The answers of an attach

The catalog's leader copies all earlier answers in the order of their keys, and only it knew how far it had got. So each change of leader began the copying again.
It now notes the last key in the vault after every 8,192 answers, with the version of the catalog at which the backfill began.
The note is written only once the vault has confirmed every pack up to that key. Whatever makes the vault lose those starts another backfill, under another version, which passes over the note.
