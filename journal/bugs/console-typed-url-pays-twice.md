# A question asked again at a node whose URL was typed is paid for twice

**Found by** work on the console's fixes, by reading. A node falls silent with a job on its way or answered unseen, and the analyst types another node's URL and asks again.

**Cause.** Only the first node's tab knows the job's ID, and only its links pass it on. From the cluster's list, Run takes just the jobs that still wait.

**Fix.** The ID follows from the question, so the other node's tab finds the job, or competes with it for the ID. See [the design](../console-job-ids.md).

**Test.** `TestOutages/pays-once-at-a-typed-url-*`, `offers-an-unseen-answer-at-a-typed-url` and `loses-to-a-job-that-arrives-first`.
