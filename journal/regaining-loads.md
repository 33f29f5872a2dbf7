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
| A reclaim gives back days that a job has read meanwhile. | A reclaim rests on the ledger as it was then, so it is never repeated. A history that has one after the fork is not regained. I first overlooked this. |
| Sound rows are given up for absent ones. | Every file of the lost history was just found on some node. Repair then copies it to its keepers. |
| The node dies half-way, or several nodes do this at once. | Each step is chosen by the dataset's present state. Any node with that history, or a longer one, goes on from there. |
| A steward repeats a load that was regained. | The status reports the regaining before its first step, with the time of its last load. |

## When both histories have changed a dataset

Nothing is regained then. A load reads each bucket's list of patients, so the side that loaded had a holder of every bucket. That side never heard of the lost checkpoints and deleted nothing, so the earlier rows are there.

A schema update or a new expected source needs no file, and either could leave the rows in files that no state of the catalog fits. So **with no vault, both are refused unless every file of the dataset's rows is found.**
Those files are then live in the history that has the change, and there is nothing to regain. The price is that neither works while all holders of some rows are down.
An earlier rule compared states without the sources that only one side had added. It covered neither an update nor a new source on each side, and is gone.
A second reader has checked the new rule.

After a lost reclaim, or a load on a holder that had yet to fetch its files, earlier rows can still be lost.
`ration status` then names their days, and the newer files stay until a steward loads those days again.

With both changes refused, the catalog decides nothing, and can take its lost entries back as they were. On seven nodes it didn't, for as long as that was watched: its leader polled only a peer that lacked them too.
A node whose barrier is refused now announces its copy to the group's members.

No fix was found for the reclaim, and none is proved impossible. Repeating it needs proof that no job read its days in the other history, and if one did, the newer files would pass the limit on days.

Until the regaining, usually for a second or two, the status can call those days lost. The nodes can't yet tell that from a true loss.

## A second reading

The rule held against a reading of the code. On seven nodes, a rollback that was followed by a new expected source is now regained.

| Attempt | Why it fails |
|---|---|
| Bring back a patient who was erased after the rollback, or a row that was replaced then | An erasure or a load changes the hash of all loads, so no lost step follows that state. |
| Give a pin other rows | A pin has that hash beside its version. A repeated load has the same hash only after the same loads. |
| Skip a fold | A repeated load keeps its kind, and takes a new version. |
| Repeat a change on a new dataset of the same name | The path goes by the dataset's number, and a deleted dataset has a checkpoint that no lost state has. |

Two claims are narrower than they sound. The catalog does not refuse a repeated schema update or expectation if a load came in between; the path then just ends there.
And a lost *erasure* is repeated only as part of a regaining. If the older files are whole, or the history has a reclaim, its patients are back until a steward acts on the report.
