# A slow or silent check made a job pay for an answer that could be read

**Found by:** a trial of the core.

**How it showed:** Of 80 jobs that repeated 80 large questions at once, half paid again. And a waiting job whose last poll had come through a node
that was now down was refused for want of budget.

**Cause:** A node had 1.5 seconds to read the answer, and no reply counted as a no. A check also went to the last node that had asked, up or not.

**Fix:** Only a node's own no makes a job pay. After a silence the job waits, and is checked again. A check goes to a node that is up, lasts up to 14
seconds, and reserves its memory.

**Test:** `TestASilentNodeMakesNobodyPayForAnAnswerAgain` and `TestAJobPaysInTheEndIfNoNodeSaysWhetherItsSourceCanBeRead`.

**Cost:** A lost message now delays such a job by 15 seconds. After two minutes of silence it pays, since a job that fits must run within five.

**Tries that failed:** Sharing one read among the jobs of one question [came first](reuse-checks-time-out.md), and left this part.
