# A rollback that names deleted files

## The problem

A checkpoint rewrites files, and the nodes then delete those that it replaced. If the catalog is [rolled back unnoticed](rollback-or-reboot.md), it names the deleted files again.
Each load rewrites a bucket's list of patients, so losing one night's load made half a year of earlier rows "lost". They were on the disks all along, in the files of the checkpoint that the catalog had forgotten.
A day block was replaced only by a load of its own day, so day blocks lost only what was rolled back. With a vault, a rolled-back catalog decides nothing.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Delete old files some hours later | A snapshot can be older, and an erasure would take as long. |
| Keep the oldest checkpoint until every replica of the catalog has the newest | This was my first choice. But a replica that was replaced can still form a majority with a restored one, so it must wait for every node. One dead machine would then stop cuts and pile up parcels in every cluster, for a fault that needs a forbidden restore. |
| Adopt the newest manifests on the disks as one new load | The catalog would not know their days, sources, schema or losses. |
| Always repeat the lost loads | If their files are gone and the older ones are not, that destroys sound rows. |
| **Repeat the lost loads where only their files are whole** | Chosen. It costs nothing until there is a rollback. |

## The rule

A node that finds its copy of the catalog forked already sets it aside, and repeats its revocations. Now it keeps that copy until this is settled for each dataset:

**If some file of the catalog's rows can't be found, and every file of the lost history's rows can, the node commits that history's changes of the rows again, in order.**

Those are its loads, erasures, checkpoints, schema updates, expected sources and migration. They are ordinary entries with new versions, so no rule of the catalog, the ledger or the audit changes.

| Danger | Why it can't happen |
|---|---|
| The newer files are deleted before they are regained. | A node keeps every manifest with a number above its catalog's newest, with all that it names. The parcels of a load that the catalog doesn't know stay for six hours from the node's start. |
| A checkpoint holds other rows than the catalog's loads give. | A change is repeated only on the very state that it first followed: the same hash of all loads, the same manifests, schemas and sources. The catalog refuses it if a load or checkpoint came in between. Rows are a function of those alone, and of no version. |
| One draw of noise meets two contents, or budget comes back. | The ledger sees what it would if a steward made the same loads again: new versions, which fold and end reuse as usual. |
| A reclaim gives back days that a job has read meanwhile. | No path leads through a reclaim. [The vault has those rows](#a-reclaim-needs-a-vault). |
| Sound rows are given up for absent ones. | Every file of the lost history was just found on some node. Repair then copies it to its keepers. |
| The node dies half-way, or several nodes do this at once. | Each step is chosen by the dataset's present state. Any node with that history, or a longer one, goes on from there. |
| A steward repeats a load that was regained. | The status reports the regaining before its first step, with the time of its last load. |

## When the older files are whole too

Up to 0.6.0 nothing was regained then, so a confirmed load was undone though a node had its files. On three nodes that is the usual case, since the two that go back keep their old files.
[Simply repeating the steps](failed-fixes-of-the-vault.md#regaining-loads-whose-older-files-are-whole) risks sound rows and paid jobs. **So the node first copies the lost history's files to their keepers, and then has the catalog apply the whole path in one step, which keeps the oldest checkpoint.**

| Danger | Why it can't happen |
|---|---|
| One lost disk takes earlier rows that were whole. | Every file at the path's end is first synced on as many nodes as a load's are. Manifests go first, since a node keeps what a future manifest names. |
| The path ends half-way, at a checkpoint whose files are deleted. | The node applies it to a private copy of the catalog first. The group takes it only at that copy's version, and then as one Raft entry, so all steps apply or none. |
| A job is charged half-way. | A replica hands all of the steps to its node at once. |
| A paid job loses the rows that the path replaces. | The oldest checkpoint stays, with the parcels that followed it, until the ledger says that no job needs it. Such a job is pinned before the first step, and so needs none of the lost loads' parcels. |
| It undoes something that the kept history did. | A step follows only the very state that it first followed, as above. |

The log still has only ordinary entries. The proposal that carries them needs release 7.

**A path that cuts the buckets** can't keep the oldest checkpoint, since both of a dataset's must have the same buckets. It is taken if no job can need that checkpoint: the dataset has only one, no load follows it,
and no lost load changes a day in the range that is loaded. Every job that is charged before the path then pins rows which the path's end has too, so there is no race with the ledger.

For the other paths with a cut, three ways were weighed. Asking the ledger first leaves a moment in which a job is charged and stranded. Having the kept history make the same cut would draw the noise of its shapes twice.
Barring jobs until the ledger has none left needs a new kind of entry, and was not built.

**Still not regained,** and only reported: a path that gives up files, or that cuts the buckets and changes an earlier day, as an erasure or a table of patients does; one that the catalog would refuse, as when it accepts a held load that was lost too;
one of over 16 MiB of entries, or with a file too large for one message; and one with no load, where nothing of a steward's is lost but a schema.

A peer that takes the steps in two messages shows a state between them for a moment. A job that is charged just then may find its files gone, as in any regaining.

## When both histories have changed a dataset

Nothing is regained then, so the history that is kept must change no dataset whose rows it lacks.

A schema update or a new expected source needs no file, and either could leave the rows in files that no state of the catalog fits. So **with no vault, both are refused unless every file of the dataset's rows is found.**
Those files are then live in the history that has the change, and there is nothing to regain. The price is that neither works while all holders of some rows are down.
An earlier rule compared states without the sources that only one side had added. It covered neither an update nor a new source on each side, and is gone.
A second reader has checked the new rule.

I first thought that a load needs no such rule, since it reads each bucket's list of patients, and so finds a holder. But a holder that is still fetching can have that list and lack old segments. A checkpoint is no different.
So **with no vault, a bucket tries a load or makes a checkpoint only if all of its files are found, or if every node says that it can't regain them.**

- In the first case the files are live in this history, as above.
- A node says that it can't only after a barrier has confirmed its copy of the catalog, and if it has no lost history that it may still repeat, and whose files may be whole. Only all nodes together can deny a file. So the second case is a true loss.
  It lets a steward restore those days, and lets other days be loaded meanwhile.
- The files must be those of the history that commits the load. So the node that commits it takes no trial at a checkpoint that its own catalog lacks.

That every node lacks a file would not do for the second case. A load that waits for absent nodes would go on in the second between their return and the regaining.
A keeper that has all of its files sends no message for this rule. The price is that a load waits while some file is out of reach and some node is down, even if it would not read that file.

With those changes refused, the catalog decides nothing, and can take its lost entries back as they were. On seven nodes it didn't, for as long as that was watched: its leader polled only a peer that lacked them too.
A node whose barrier is refused now announces its copy to the group's members.

Until the regaining, usually for a second or two, the status can call those days lost. The nodes can't yet tell that from a true loss.

## A reclaim needs a vault

**The catalog refuses a reclaim unless it has a vault, and that vault has all earlier rows.**

A reclaim rests on a fact that a rollback can make false: that no job has read the removed rows. Once it is false, the nodes can neither repeat the reclaim nor regain the rows without it.
[The earlier design](#a-lost-reclaim) searched the charges for such a job, and lost every day of the dataset if it found one. That loss was never shown to be forced, and its fix needed a new kind of entry.
This rule ends the case instead. The search of the charges, the repeating of reclaims and the known issue are gone. The price is that a cluster with no vault can't give days back. No release could.

**Why it is enough.** With a vault, a change takes effect only once it is shipped, and a load or a checkpoint only once its files are there. So from the moment of a reclaim, the vault has it and every row.

| A way round | Why it loses no row |
|---|---|
| Detach the vault. | No command or entry does. |
| Reclaim in an outage. | It got 503 on real processes, through two nodes. The catalog would also hold it back until it is shipped. |
| Reclaim while earlier rows are still being copied, after an attachment or a rebuild. | It is refused. The rule's first form overlooked this. |
| Roll back to before the attachment. | See below. |

**A snapshot from before the attachment** still loses a reclaim, so a regaining still never passes one. This was tried on seven nodes and three shards, with the code from just before this rule: a snapshot, the attachment, a load that removed rows,
a reclaim, another load, the rollback, an answered job on the removed rows, and the return of the other five nodes. There were 698 rows.

| The rolled-back catalog | The status | What brought back all 698 rows |
|---|---|---|
| Changed nothing (one run) | The catalog decides nothing, because the vault has more. | `ration restore --all` |
| Added one user (four runs) or 40 (two) | It lost `attach_vault`, the days are lost, and the nodes that know of the vault run no jobs. | The same command on emptied disks, in all four runs that tried it |

In the second case the running nodes refused the restore, since a later catalog is also the sign of a vault that is a copy. I left that guard alone. The status now points to [the steps](../docs/recovery.md#a-backup-was-put-back).
No test in CI takes those steps. The job in between has read rows whose day no longer counts. That is the known harm of a rollback that knows of no vault, and the restore doesn't undo it.

**That restore first left a fault.** The shards that were not rolled back had followed the changed catalog, and shipped its version. With 40 users, that was past the restored catalog's, so they passed over its next loads.
Two jobs on reloaded days were charged and not answered. Now **a shard that has a vault follows no catalog that lacks one.** A vault is never detached, so only such a rollback can meet this rule.
With it, both jobs gave the right counts.

## A lost reclaim

This design was replaced by the rule above. Its code is in commits 2413bab5 and faa3a452. Their rule for loads and their waiting of jobs remain.

A [reclaim](reclaiming-days.md) takes out of the record the days whose rows were removed, and later loads may use that room. The rollback brings the removed rows back, so a job can read them after all.

**A lost reclaim is repeated unless some job was charged for rows that a load then removed, on a day that the reclaim then gave back.**

Every charge pins the hash of the loads that it reads. The node looks that hash up in the lost history, which gives the job its place there, whichever history charged it.
The job stands in the way if one of its days has, after that place, first a load that can remove rows and then a lost reclaim. A job whose pin can't be found is placed before the first load.

**Why that is enough.** The record must keep every day on which a job read a patient's row. The row was in the record at the job's place. Only a reclaim takes a day out, and only if the patient has no row there any more.
So a load between the two removed it, and the rule has found that job. An erasure also removes rows, but its patients never get another day. Retired days can't be reclaimed.

**No charge slips past.** Just before it repeats a reclaim, the node waits until every possible home of a job on those days has logged the catalog's present state, and then reads those homes' charges. A later charge pins that state or a later one,
with no load between it and the reclaim. A shard that was restarted since the fork has forgotten its charges, so then nothing is repeated. The node also asks before the first step, so as not to stop half-way if it can know better.

**The first trial under load stopped half-way.** With some 2,000 jobs waiting, ten were charged on a checkpoint in the middle of the path. Its manifests were long deleted, but no search had yet missed them. Those jobs could never be answered, and they barred the reclaim.
Now a manifest that a node lacks is out of reach while any file of its bucket is.

**The second trial was rightly refused.** Three jobs read the removed rows between the report of the rollback and the regaining. Their segments were all there, and only lists of patients were gone.
Now, from that report until the dataset's next checkpoint, all of its jobs wait while any of its files is out of reach. A shard that kept the lost history charges nothing on the old rows before the report, since their pin differs from its own.
So a job bars a reclaim only if its home has not kept that history either, and it comes before the report. In the third trial, on seven nodes and three shards, the rows were regained, and all 169 jobs that were taken meanwhile counted them.

The check reads the ledger as it is. If the shard was rolled back too and [has lost a charge](rollback-or-reboot.md#with-the-machines-memory), or has yet to put one back, the check misses that job, as the cap does.

| Option | Why not |
|---|---|
| Repeat a reclaim only if its days have no spend, as a new one needs | Days are reclaimed so that analysts can use them. Any job after the reclaim would forbid it. |
| With no vault, reclaim only while every node is up | Two restored machines would still lose the rows, and every cluster would pay. |
| Repeat it, and then count its days against everybody | The rows that have used the room would stay. |

### If a job did read them, rows must go

**Model.** That of [a rollback](rollback-or-reboot.md#beyond-the-wait-no-fix-is-possible), where a minority of disks may also be lost. A patient may have one day.
Once a reclaim and later loads are merged, the nodes that know of them store the rows and the record as they now are, and nothing of the rows that were removed.
A reclaim needs only majorities, and a job runs if its shard has a majority and its days' segments are in reach.

**Claim.** If a job has read the removed rows after the rollback, no rule keeps both the limit on days and every row from before the snapshot.

**Proof.** Nodes B and C will be a majority of the catalog and of the shard after the rollback. B has the rows of day 1, as any node has those of recent days. It has no other file of the bucket of patients *p* and *q*, and C has none. Take two runs.

| | Day 1 at B's snapshot | Day 2 at B's snapshot |
|---|---|---|
| Run 1 | *q* | *p* |
| Run 2 | *p* | *q* |

Both go on alike. While C is down, a steward replaces both days from a file that has *p* and *q* on day 2, reclaims both days, and loads that file again. The other nodes now store those two rows, and nothing else.
They go down, B is restored, and C returns. A job spends day 1's cap, which B and C allow, since they can't tell this from a reboot. Then B loses its disk, and the others return.

Every node now has the same state in both runs, apart from a noisy answer that either run can give. In run 1, *p*'s row of day 2 is from before the snapshot, and no load removed it, so it must be served.
In run 2 the job has read *p* on day 1, so serving that row gives *p* two days. ∎

The proof shows that no rule is right in every such case. It doesn't show that every row must go: while B's disk lasts, its old segments could tell the runs apart, and days that no load touched after the reclaim are harmless.
Ration regains a history whole or not at all, so there the steward [restores the days](restoring-several-tables.md) from their files.

## A second reading

This was before reclaims were repeated, and before the rule for loads. The rule held against a reading of the code. On seven nodes, a rollback that was followed by a new expected source is now regained.

| Attempt | Why it fails |
|---|---|
| Bring back a patient who was erased after the rollback, or a row that was replaced then | An erasure or a load changes the hash of all loads, so no lost step follows that state. |
| Give a pin other rows | A pin has that hash beside its version. A repeated load has the same hash only after the same loads. |
| Skip a fold | A repeated load keeps its kind, and takes a new version. |
| Repeat a change on a new dataset of the same name | The path goes by the dataset's number, and a deleted dataset has a checkpoint that no lost state has. |

Two claims are narrower than they sound. The catalog does not refuse a repeated schema update or expectation if a load came in between; the path then just ends there.
And a lost *erasure* is repeated only as part of a regaining. If the older files are whole, or a reclaim can't be repeated, its patients are back until a steward acts on the report.

## A second reading of the rule for loads, and of a lost reclaim

**The rule for loads did not hold as it was built.** Seven nodes were rolled back past a reclaim, and a load was retried while the five that knew better came back one by one.

| Fault | How it showed | Fix |
|---|---|---|
| A keeper that had yet to notice its fork tried the load at its own, lost, checkpoint. It found every file there, and the catalog took the load. | Two of ten runs never regained the rows. | The committing node checks each trial's checkpoint. |
| A starting node could be asked for a barrier before its catalog could propose one. | The node crashed. | Proposals wait for the start. |
| A node ruled out a regaining with no barrier, once the group had been away for a minute. | Only in the code | It always needs one. |
| A node ruled it out if it could not reach the holder of a newer file. | Only in the code | A silent node may have every file. |

One gap is left, which no run showed. A file can be *found* on a node that has yet to notice its fork, and that deletes it a moment later. That takes a node which stopped between a checkpoint and its deletions.

With one node of three or of seven killed, or with an empty disk, small loads took 0.1 to 0.6 s, also through the node that was fetching. The first after a node was paused took 2.3 s.

**The check of a lost reclaim holds for the charges that the ledger has.** It does not keep the limit on days through every rollback, and neither does anything else.
Where the old files were whole, nothing was regained, and patients whose lost rows had been read went on to 13 or 14 days under a limit of 12.

**The proof holds in its model, and the model is narrower than Ration.**

- As first written, the two runs dropped different numbers of rows, which the catalog records. The file now has both patients, so the counts agree.
- The catalog also keeps a 64-bit hash of each load's rows on each day, which tells these two runs apart. The model leaves that out. With enough pairs of patients, two runs would share every such hash.
  Nobody has shown that the patients' numbers would agree too.
- It needs a lost disk on top of the rollback. The known case loses none, so **no loss is proven to be forced in that case.**
- It takes three choices as given: replaced files are deleted, a reclaim goes on while a node is down, and a job runs while other files of its dataset are out of reach. Giving up any one defeats this example, at a price for every cluster with no vault.
- It forces the loss of one row. Ration can lose every day of the dataset.

So the known issue is a trade, and is not shown to have no fix. The fix would be to regain the history, and in the same step to mark as lost the reclaimed days and those of all later loads.
That needs a new kind of entry, since no job may run between the two, and it was not built.

`TestARollbackThatLosesAReclaimLosesNoEarlierRow`, which went with that design, took the place of the known case's first form. That read only the status, after a reclaim that followed no removal. The test has a removal and a later job, and checks health and the count.
It fails if no reclaim is repeated, and the first form now passes.

Both tests of a regaining need the lost loads to rewrite a list of patients. They fail if noise opens a new area of numbers instead, since the old files are then whole. That takes about 29 times the noise's scale, in three buckets at once.
They pass with a regaining that is held up for 15 seconds, since the cluster is not healthy before it ends.

**A second reading of `checkBases`,** the check of each trial's checkpoint, found no way to lose rows. A node that merely lags tries again. The check compares only numbers, so it passes a lost checkpoint once the kept history has made one with the same number.
But making that one took the old files, or gave them up, so no regaining is at stake. Such a trial's tallies could still come from the lost rows. This was read, and not tried.
