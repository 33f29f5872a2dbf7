# The banner's links left out a job that had been waiting

**Found by** a trial of the console's fixes. The node died under a waiting job, which was then answered unseen. Asked again through the banner's link, the question was paid for twice.

**Cause.** The fix for [jobs that were sent again](console-sends-job-again.md) carried only jobs that had never had a state. It assumed that the next node's list would show the rest,
but a Run looks there only for those that still wait.

**Fix.** Every link carries every job whose end the tab has not shown.

**Test.** `TestOutages/tells-another-node-of-a-job-that-was-waiting`.
