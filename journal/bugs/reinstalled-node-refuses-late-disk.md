# A reinstalled node refuses its own late disk (open)

Found by the last retester of disks. Two machines of three got their configuration folders afresh, and started before their intact disks were mounted. Each then set its ledger aside, and the cluster froze.

**Cause.** The new mark file knows only the mount point's folder, and refuses every other disk.

**Tried, and undone.** Passing a disk that the file never met [let an old disk vote](old-disk-passes-strange-mark.md): the node cannot tell this disk from a restored copy.
The ledger is kept in `set-aside`. Unlike in [a like case](old-mark-refuses-true-disk.md), no true mark is left to check it by.

**Test.** `test/known/cases/reinstalled-node-refuses-late-disk.py`, which is expected to fail.
