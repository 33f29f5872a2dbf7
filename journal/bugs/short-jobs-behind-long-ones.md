# Short jobs waited behind long ones

**Found by** a tester who sent a node the slowest jobs that it allows, from many analysts.

**How it showed.** There were four ways.

| Beside | A job of 10 ms |
|---|---|
| 16 large cohort jobs | Was charged, and then waited for minutes for a few kB of memory |
| 30 slow jobs with 2 kB of SQL | Got 429, since they filled the window |
| 12 slow jobs that had waited for budget | Got 503 `finishing` for minutes, if it had waited too |
| One analyst's jobs of 23 bytes, which read 1.2 MB of views | Took up to tens of seconds |

**Cause.** A pool had one line, and users with one take each could fill it. A job was weighed only by the SQL that was sent.

**Fix.** [Each pool keeps room for short jobs.](../room-for-short-jobs.md) A job is weighed again once it is planned, with its views.

**Cost.** Long jobs get half of a node's window, so fewer are charged at once, and the rest queue or get 429.

**Tests.** `slow-jobs-fill-the-window-for-everybody.py`, `slow-jobs-that-waited-hold-up-paid-counts.py`, `large-cohort-jobs-hold-up-every-small-one.py` and `jobs-of-long-views-hold-up-other-users.py` in `test/known/mended`,
and `length_test.go` in `internal/admission` and `internal/server/pipeline`.
