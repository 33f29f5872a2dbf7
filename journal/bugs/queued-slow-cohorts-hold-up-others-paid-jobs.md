# Slow jobs that had waited held up everybody's

**Found by** a tester of one user's load on others.

**How it shows.** Three slow cohort queries were unlocked. Another analyst's queued count was charged, and got no answer until one of them ended.

**Cause.** All jobs that had waited ran as one user, and a pool serves one user's takes in order.

**Fix.** Such a job counts against its analyst.

**Cost.** When [a long queue is unlocked](../neighbours.md#a-long-queue-is-unlocked), each analyst in it has a share of the cores, where all had one together. Few such jobs run at once, as before. The effect on others' latency was not measured.

**Test.** `TestAJobThatAnotherRequestPaidForCountsAgainstItsAnalyst`
