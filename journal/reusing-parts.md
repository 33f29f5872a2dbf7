# Sending only the parts of a snapshot that have changed

## The problem

A leader replaces its snapshot every day, so that the seeds of stored answers leave the vault. After a year that is 3.6 GB a day, of which a day's jobs have changed about a hundredth.

## The design

A snapshot ends with a *list* of its parts: the name, the last key and the hash of each. The next snapshot cuts the state at the same keys, and where a part has the same hash, its list names the old file.
The snapshot whose files it names is its *base*. A part that reaches 4 MiB is cut in half, so that both halves have room to grow.

A record whose snapshot has a base is of format 2, and is written only once every node is upgraded. Any other snapshot is as before, since an old reader passes over the list.

## Why trimming is still safe

After a record has named a snapshot S, a leader deletes the files of lower index than S that S's list lacks. It may do that at any later time, so no later record may need such a file.

**A swap names a snapshot with a base only if the record that it replaces names that base, or the snapshot itself.** A leader checks that against the very record whose tag it swaps. And as before, no record names a snapshot of lower index than the one before it.
So a later record's files are either of the record before it, or are its snapshot's own, whose index is at least that of S. By induction, any file of lower index that a later record needs is in S's list.
A restore's order keeps the record's snapshot, so that holds across epochs.

A base has a lower index than its successor. [A sweep](resuming-uploads.md) leaves every snapshot alone whose index is below that of the record's, so it never meets a reused part.

A reused part has the very bytes that would have been sent. So the vault keeps nothing that the machine has forgotten.
If a file of the base is found damaged, before or after the successor is named, the leader sends a snapshot with no base. So [a scrub's report outlasts the successor](bugs/snapshot-reuses-a-reported-part.md).

## What it gains and costs

With [a year of jobs](long-history.md#a-year-of-jobs-with-a-vault), a day's snapshot sent 93 MB and 98 MB in place of 3,580 MB. It still reads and hashes the whole state, in about 35 s of processor time.

Two replicas lay their archives out differently. So the first snapshot after a change of leader sends most of the state again, in the background. So does one after a file was found damaged.

| Option | Why not |
|---|---|
| Snapshots less often as the state grows | Seeds would stay in the vault for weeks. |
| Parts that are named by their hash alone | A paused leader could delete a name that a later snapshot has written again. |
| Cuts that follow from the content | They need no list of keys, but a least size makes them slow to fall back into step after a change. |

A second reader found no flaw. Four snapshots of one shard, three of them with a base, passed drills and three restores of everything with equal balances. One leader was killed in mid-upload and one paused, and a tenth of the parts' writes reported failure.
