# A node that has joined begins no second mark file

The manual advises keeping `mark_file` on a second disk. A node that started before that disk was mounted began a second mark file on the bare mount point, and each file then missed what the other had seen.
Two trials showed nine bugs from that: sound ledgers were set aside, old ones passed, and a second ledger was founded.

**Tried first, and undone.** Four fixes tried to live with two files. Each passed its own case, and the retester then found the next.

| Fix | What it missed or broke |
|---|---|
| A mark file refuses only a disk that it may have known | [An old disk voted](bugs/old-disk-passes-strange-mark.md), which had been refused before. Upgraded files still refused. |
| The configuration folder lists every disk that the node has had | Read-only folders, and marks behind a link |
| A node goes back to a hidden folder with the mark file that it had there | Nothing was shown, but it is no longer needed |
| A node starts again when a mark file that knows its disk is mounted | The same |

**The rule.** A node whose `mark_file` is outside its configuration folder, or a link, waits while that file is missing, and says why (`node/mark.go`). Only a new node makes the file: one that
this release configured, whose folder is writable and has no `joined.ID`. So there is one mark file, and nothing has to reconcile two.

**Cost.** If that disk is lost, the operator has to create the file, where the node used to rejoin by itself. The same goes for a first start from a read-only folder, or from one that an earlier release wrote.
With the default `mark_file` nothing changes. The job's path is not touched.

**Not closed.** A file that an earlier release or [a new node](bugs/new-nodes-hidden-mark-stops-restart.md) left under the mount point still passes for the true one, and [a reinstalled node](bugs/reinstalled-node-refuses-late-disk.md) counts as new. The README lists these.

**Tests.** `TestANodeWaitsForTheDiskOfItsMarkFile` and `TestOnlyANewNodeBeginsAMarkFileOnAnotherDisk`.
