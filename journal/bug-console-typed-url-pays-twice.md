# A question asked again at a node whose URL was typed is paid for twice (open)

**Found by** the developer of the console's fixes, by reading. A node falls silent with a job on its way or answered unseen, and the analyst types another node's URL and asks again.

**Cause.** Only the first node's tab knows the job's ID, and only its links pass it on. From the cluster's list, Run takes just the jobs that still wait.

**Not fixed,** and no fix was tried: a browser keeps each node's storage apart, so the cluster would have to know which answers were seen.

**Test.** `TestOutages/known-pays-twice-at-a-typed-url` shows it, and is then skipped.
