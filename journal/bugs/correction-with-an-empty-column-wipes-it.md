# A correction with an empty column wiped it

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** An export had lost all ends of its spans. A plain load stopped, but `--correct` reopened every span.

**Cause.** Only a replacement was checked for a column with no value.

**Fix.** A correction lists such columns with those that it lacks, and the nodes stop it if a stored value would go there. Stopping every such file would refuse a night of new, open spans.

**Cost.** Reopening a span from a file of five or more open ones needs `--allow-fewer`. The guard starts once every node is upgraded.

**Test.** `TestACorrectionWithNoEndAtAllAddsSpansAndReopensNone`.
