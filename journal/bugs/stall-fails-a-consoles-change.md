# A stall of four seconds failed a change in the console

**Found by** a reader of the journal, since the console's tests clicked each form until its change showed.

**How it showed.** A steward saved a limit while the catalog stalled, and was told to make the change again. The command outlasts such a stall.

**Cause.** The console sent each request once, and a node waits four seconds for the catalog.

**Fix.** A change, and the reads before it, are repeated for 15 seconds under the same name and guard. So a form now takes that long to report a cluster that is down. The tests click once.

**Not changed.** PostgreSQL's door still gives 58000 after such a stall, and its tests send the statement again. A query there has no ID, so a repeat that met a new load would pay twice without its client having asked.

**Test.** The two cases `outlast-a-stall` of `TestTheStewardsForms`, which failed without the fix.
