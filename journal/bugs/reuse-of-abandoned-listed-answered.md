# A job that reused an abandoned one was listed as answered

**Found by:** a trial of the operator's tools, and the trial of the core.

**How it showed:** The list said `answered` for good, and reading the job gave 410 `abandoned`.

**Cause:** A list's brief records did not follow a reuse to its source.

**Fix:** They take its state if it was abandoned.

**Test:** `TestAJobThatReusedAnAbandonedOneIsListedAsAbandoned`.
