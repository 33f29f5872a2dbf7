# Polls of long queries could run a node out of memory

**Found by:** A trial of leads in the tools.

**How it showed:** 6,900 polls of jobs with 64 KB of SQL took a node from 1.1 to 3.4 of its 4 GiB, and in some runs one was killed.

**Cause:** A poll counted as 32 KiB, and kept its job's whole text.

**Fix:** The text of a long query counts among its user's open requests while a poll waits. Without room the poll gets its 202 at once.

**Test:** `TestPollsOfALongQueryWaitOnlyWhileThereIsRoom` in `internal/server/pipeline`.

**Cost:** A user with hundreds of such polls must repeat them sooner.
