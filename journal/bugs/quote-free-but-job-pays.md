# A quote said free of a job that then paid

**Found by:** a trial of the operator's tools.

**How it showed:** With the keepers of an answer out of reach, a quote said `reused`, and the same job was charged.

**Cause:** A job reuses only an answer that a node has just read, and the quote did not try.

**Fix:** The quote reads it too.

**Test:** `TestAQuoteIsNotFreeOnceItsAnswerIsLost`.

**Cost:** Such a quote fetches the answer, within its user's memory.
