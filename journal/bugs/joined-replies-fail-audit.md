# Raw replies that were joined failed an honest audit

**Found by:** a trial of leads in the tools.

**How it showed:** Two replies that were saved by `curl` and joined by `cat` were one malformed line.

**Cause:** A reply ends in no newline.

**Fix:** Both verifiers split a line where one object ends and the next begins.

**Test:** `TestDryRunsAreSkippedAndJoinedRepliesAreRead`.

**Tries that failed:** Ending replies with a newline would have changed the bytes of stored jobs' retries.
