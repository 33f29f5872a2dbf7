# A waiting job missed free answers once a column had gained a value

**Found by** the author of [the later names](../excerpts.md#a-waiting-job-after-an-update) for excerpts, and by a tester for shared tables.

**How it showed.** `WHERE site = 'A'` waited, and an update added the site C. The job found a whole answer only once it fitted the budget, and could expire first. It never took a shared table, and paid.

**Cause.** The home's walk round its queue searched under the job's stored names. And it took an answer from shared tables only under the job's first fingerprint.

**Fix.** The walk keeps the names from the job's last replanning, and replans it every 30 seconds. A node that has shown that the new values change nothing sends its answer under the first fingerprint.

**Cost.** Each job that has waited through such an update is planned twice a minute, off the shard's loop.

**Test.** `TestAJobThatDoesNotFitBecomesFreeAfterItsColumnGainsAValue`.
