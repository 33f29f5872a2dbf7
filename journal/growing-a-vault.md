# Growing a vault from one store to three

## The problem

Release 0.6.0 copied the first store's files twice, changed its label, and gave the records to both new stores. Testers of the vault broke that in two ways.

- The files that were written after the second copy were only in the first store. Each new store was then compared with whichever others were in reach, and called sound. If the first store was lost just then, released answers were gone under a healthy status.
- Neither new store counted until both had the records. If one failed in the pause, no job ran, nothing could be replaced, and nothing restored.

## The design

| Step | Who is the vault | If a new store fails | If the first is lost |
|---|---|---|---|
| 1. The files are copied. | The first store | Jobs run, even if both fail. The operator replaces it. | As for any vault of one |
| 2. The first store's label changes, and its records become cells. | Nobody, for a few round trips | The other goes on to step 3. | As for any vault of one |
| 3. A new store has all cells, and counts. It is still `joining`. | Any two | The other two serve. | The records are safe, and the nodes write all files again. |
| 4. It has been compared with a store that is not joining. | Any two | The same | Nothing is lost. |

**Every confirmed file is in the listing of step 4.** A vault of one confirms a file only if a reading of the label, begun at most `LeaseTime` (2 s) before the file was there, found the store alone.
The label therefore changed later than `LeaseTime` before the file was there. Step 4 lists the first store at least `LeaseTime` after it saw the changed label, and so after the file was there.
This needs only that clocks run at about the same rate. A node reads the label every second anyway, so a write makes no extra call, except in a cluster of over 40 nodes.

**One new store may count without the other.** All three cells start as the same copy, so a store that gets it late is only a slow acceptor. A later cell of the first store will do too, since a store that has promised nothing may accept any proposal that was made.
That holds only if nothing has counted in its place. So its label must be the very one that the first store's label names, and no cell may have seen it write. Otherwise it is revived from both others, like any lost store.

**In step 1, the first store needs no witness.** Its label alone could be from a backup, so a process used to need a new store's word that the growth was unfinished. If both had failed, no node could start and nothing could be restored.
The leader now leaves a note in the first store before it copies. Only a backup from during the copying has both the old label and that note. Nodes catch such a backup as they catch any old vault of one, and a restore needs `--without-store`.

## Options

| Option | Why not |
|---|---|
| Copy once more during the pause | Jobs would wait for a listing of the whole vault, which takes minutes for millions of files. |
| Have each write go to the new stores from step 1 on | A node that has not heard of them still writes to one, so the lease is needed anyway. |
| Read the label after each write | It doubles the wait for every file of a vault of one. |
| Turn back to one store if both new ones fail in step 2 | It only moves the point from which two failures are fatal by a few round trips. Once a label may have reached a new store, nobody can tell that the two have not gone on without the first. |

So the loss of *both* new stores from step 2 on is the loss of two of three, as at any later time.

## The simulation

`TestAnyOneOfThreeSoundStoresCanBeLost` runs real `Vault`s on simulated stores and a simulated clock. Two processes write files and records while a vault grows, and then through six faults: a store is down, emptied, rolled back or replaced, and processes die.
One call in a hundred fails, one is slow, one write lands up to 15 seconds after it has failed, and one lands twice. Whenever both processes call all stores sound, each two stores must have every confirmed file and record.
A seed fixes the events, but not the order of goroutines that wake together, so a failure may need a few runs to repeat.

Of the first 700 seeds, none lost anything, and four got stuck. In one, a label of a failed order landed late, and each repeat of the order took it for that of a rebuilt vault. Such a label is now replaced.
In three, one new store had been left behind by a passing fault, and the other then failed for good. The label's write is now repeated, and a store may join late. But if its revival has begun, that is the loss of two stores, which the simulation no longer causes.
