# A node that woke published an old load over two confirmed ones

Found by a trial of loading. A commit waited in a frozen machine's socket, and replaced the day after a reload and an append had been confirmed.

**Cause.** Only an append was held to the version that it began on. The trial's script had stopped showing this before the fix, but a test with a late commit still did.

**Fix.** The catalog refuses [any load](../deciding-a-load.md) whose days were loaded since it began. `TestALateCommitUndoesNoLoad` shows it.

**Cost.** Of two replacing loads at once, the slower is uploaded again.
