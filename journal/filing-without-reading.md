# Filing an answer for reuse without reading

## The problem

Each charge files its draw under its question, and first read the draws that were already there. A cache of the last offers spares that read, but a restart empties it.
So after a power cut, filing took 1.87 of the 2.44 s for which a replica applied its log again. On 100 machines it was 40% of a restarted leader's time.

## The rule

A replica that has seen no offer under a key appends the draw to [the archive](archive.md), and reads nothing. Whoever next reads the key applies the old rule to each appended draw in turn.
It stores the outcome, with the place in the archive up to which that holds. A replica that has seen another offer under the key reads at once, as before.

## Why all replicas still agree

Replicas differ in their caches, so one may append a draw that another files at once, or skips. Every read must give the same list on all.

1. **The rule is one function** of the earlier list, the draw, and two versions of the data. Those versions are appended with the draw, so a later load, erasure or rollback changes nothing.
   The rule may also read the noise of an old draw from its job's record, which never changes once the job is charged.
2. **The order is the log's.** The archive keeps a key's values in order. Every other change of a list first reads it, and so applies all that was appended before.
3. **A stored list and its place are durable with the archive,** in one savepoint, and a snapshot carries both. So no draw is applied twice or never.
4. **A read stores only what any later read would work out.** A leader may therefore store it between two entries.
5. **Release 0.6.0 reads only a key's first value.** So nothing is appended in this way until the shard's log says that every node has release 7.

A key gets one more value only when a replica has forgotten it: after a restart, a snapshot, or 900,000 other keys. So nobody can make one key's values many.

A second reader found no flaw in the argument. A tester then found that [the code did not keep rule 5](bugs/new-accounts-before-the-upgrade-ends.md). With that fixed, 150 questions got the same free answers whichever node was down, through an upgrade and a restore.
`TestDrawsThatAreFiledUnreadGiveTheSameLists` compares a replica that reads at once with one that forgets and restarts, through loads, erasures and rollbacks.

## What it gains, and the options

In the first 5 s after a power cut, filing took 0.42 to 0.61 s of a replica's core, and now takes at most 0.08 s: see [the method](power-cut.md#what-each-change-gains).

| Option | Verdict |
|---|---|
| Keep the cache in the store | A sixth of the reads in a trial. But it holds 900,000 keys, and an earlier release leaves it stale. |
| A second entry of the index, for the key and its accuracy | It saves the page, and not the bucket, which was most of the read. Not built. |
| Append every draw, whatever the cache knows | Two accuracies in turn would lengthen one bucket without end. |
| **Append only what the replica has not seen** | Kept |

It costs about 8 bytes for each draw. A key with a stored list is also looked up in the archive, and the first reader after a restart does the work that filing skipped.
