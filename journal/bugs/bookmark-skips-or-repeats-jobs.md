# A bookmark skipped receipts for good, or listed a job twice

Scripts: `bookmark-skips-left-out-receipts`, `bookmark-lists-unfinished-job-twice`.

**Found by** a tester of the auditor's tools.

**How it showed.** With `--partial`, jobs that got 503 were never listed again. A job that was unfinished for long was listed then, and again once its answer was stored.

**Cause.** The bookmark had moved past the jobs that were left out. A shard took every record in its store for a final one, but a job that outlasts two savepoints is there too.

**Fix.** The bookmark's file keeps the jobs that were left out, and the next run starts with them. A shard lists no unfinished job.

**Cost.** None.

**Test.** `TestABookmarkKeepsTheJobsThatWereLeftOut`, `TestAJobIsListedAsAnsweredOnlyOnceItsAnswerIsStored`.
