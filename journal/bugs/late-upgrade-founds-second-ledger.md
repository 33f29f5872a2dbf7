# Late disks in the upgrade founded a second ledger

**Found by** the retester of disks and stored answers. Nodes whose data and marks were late at their first start after 0.2.0 founded an empty ledger, and a reload sold a cap again. So did nodes with read-only configuration folders, at any start.

**Cause.** They looked blank: 0.2.0 wrote no `joined.ID`, a read-only folder takes none, and the mark file on the mount point was empty.

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The trial's script, with real mounts, showed the bug before and passes now.
