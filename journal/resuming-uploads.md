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

Rule 3 is the only new deletion. It must never delete a part of a snapshot that a record names, now or later. A deletion has no condition, and its caller may be paused for any time before it.
So the leader L must know, when it decides, that the snapshot's writer W **can never name it.** L deletes a snapshot's parts only if all of these hold:

1. L may replace the record, and neither that record nor L's own draft or upload has the snapshot.
2. One of these was true before the second listing began:
   - **Fenced.** That record has an entry of L's own term.
   - **Given up.** L's own process began the snapshot, and ended it before it was ever in a draft.
   - **Deposed.** Every voter of the group has answered L in L's term, and the last time that a node lost its vote was before the record's head or the snapshot's own index.
3. Two listings show the same highest part, and L has led for 10 seconds between them. At most 250 ms are counted between two of its turns, so a pause does not count.
4. After the second listing, its highest part is marked as an inner one, or is as large as 0.6.0 made only those. So the snapshot is unfinished, and no swap that names it is on its way.

Then W can't name it:

- **W is not a later leader of the same Raft group.** Its parts would then have been listed after L was deposed, and Raft ends a deposed leader's term within two election timeouts, which is far less than 10 seconds of turns.
- **W is not of a later epoch,** since L reads the record after the second listing, and deletes nothing if its epoch is later. One of an earlier epoch was fenced by the restore.
- **Fenced:** W lacks the head, and can never swap.
- **Given up:** only the state of one term in one process can name a snapshot, and that state has dropped it.
- **Deposed:** a replica answers in a later term only after it has dropped its own term's state. Its upload may still run to the end, but nobody is left to name it. That holds for release 0.6.0 too.
  Only answers in L's term count, and L has that term in one process only. Both halves of a joint configuration must answer. A learner has never led, since no voter is made a learner.
  If W's node has had a vote ever since, its present voter has answered L. That is W, or a replica that the node began after W had ended, since a node runs one replica of a group at a time.
  Otherwise W left at or before the last change that took a node's vote. Then it wrote no snapshot of a higher index, and it leads with no log that has a later head.

The last two need no write, and so work in a full vault. **The price:** if a dead leader's parts have filled the vault, the group waits until that node is back, with any disk, or an operator makes room. If another node has taken its place by then, only the operator helps.

The first rule counted every change of members. A tester then showed that one node which rejoins with an empty disk [kept a full vault full](bugs/lost-disk-keeps-a-full-vault-full.md).

"Deposed" takes Raft's own assumption, that each node runs once. It fails if copies of *all* of a group's machines run beside the originals, and neither side has shipped an entry.
It fails too if W's machine is only paused, while a second machine has been started as the same node with an empty disk.
It also can't see a removal that only release 0.6.0 applied, of a node that has been paused ever since. All three also need a vault that takes no write, and L paused just before its first deletion.
Otherwise W's listing of its parts fails, and it names nothing.

## What else was weighed

| Option | Why not |
|---|---|
| Sweep whenever the leader can't ship | This was the first rule, and it [could spoil a record](bugs/sweep-spoils-a-paused-leaders-snapshot.md). Its argument said that only a swap can fence W, and overlooked that Raft can. |
| Sweep only when fenced | A vault that 0.6.0 has filled would never serve again. |
| A ticket: W writes an empty file first and needs it in its last listing, and L deletes it before its own | It would need no other node. But with three stores a deleted file can come back from the one that missed the deletion, and 0.6.0 wrote no tickets. |
| W never names a snapshot that has stood still for long | It rests on clocks, and ends the resuming of uploads after an outage. |
| L holds the part that it deletes, and puts it back if the snapshot has been finished | L may die in between. |
| A spare file, which L deletes to make room for one swap | Another group may take the room, and a full vault of 0.6.0 has no such file. |

A second reader killed one leader in mid-upload and paused another for 14 seconds. Their parts were deleted, and [the restores](reusing-parts.md#why-trimming-is-still-safe) lost nothing.

## The answers of an attach

The catalog's leader copies all earlier answers in the order of their keys, and only it knew how far it had got. So each change of leader began the copying again.
It now notes the last key in the vault after every 8,192 answers, with the version of the catalog at which the backfill began.
The note is written only once the vault has confirmed every pack up to that key. Whatever makes the vault lose those starts another backfill, under another version, which passes over the note.
