# A new node can still begin its mark on a mount point (open)

Found by the last retester of disks. The marks' disk was mounted just after the nodes' first start. They were healthy until their next restart, and then waited for a mark that was hidden.

**Cause.** [The rule](../late-marks.md) lets a new node make its own mark file. Before the rule, the node would have begun another.

**Not fixed.** Without that exception every first install with such a `mark_file` would need a step by hand, and that was not tried. The rule stays, since the bugs that it closed lost ledgers, and this one ends when the file is created.

**Test.** `test/known/cases/new-nodes-hidden-mark-stops-restart.py`, which is expected to fail.
