# Jobs that would reuse one answer timed each other out

**Found by:** a trial of the core.

**How it showed:** 1,500 jobs waited for one question with an answer of 10 MB. When one had paid, most of the others were refused for want of budget.

**Cause:** Each had a node fetch and hash the whole answer, all at once, and a check that took too long counted as an answer that cannot be read.

**Fix:** Jobs share one node's read of one answer.

**Test:** `TestJobsThatWouldReuseOneAnswerShareOneReadOfIt`.
