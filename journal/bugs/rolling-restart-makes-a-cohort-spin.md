# A rolling restart made a paid cohort spin for minutes

**Found by** a tester of the store, on twelve nodes. A job of a few seconds had no answer five minutes after the last restart.

**Cause.** A node that stopped cut off its scans, and [each repeat has a longer delay](../repeated-scans.md). After the first, the scan outlasted the gap between two restarts, so each one lengthened it again.

**Fix.** A node that is told to stop turns new scans away unread, which costs them nothing, and gives its own 15 s to end. The tester's job was then answered before the last restart.

The same tester saw a short job take 96 s after a minute of full disks. That was not reproduced. But each failed scan uses up a number, so a node now pauses after any of them, and not only while a file is missing.

**Cost.** A stop can take 15 s longer. After a long fault, a paid job can wait 15 s for its next try.

**Limit.** Crashes, and scans that outlast the 15 s, still lengthen the delay. Some such limit is forced: *n* scans that share one price can't each have more than an *n*th of it.

**Tests.** `TestAStoppingNodeFinishesItsScansAndLengthensNoOthers` and `TestALongOutageOfRowsUsesUpFewNumbers`.
