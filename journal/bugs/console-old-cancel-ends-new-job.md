# A tab's unfinished Cancel ends a later job

**Found by** a trial of clients and answers. A job never arrives, and its Cancel cannot be delivered. The analyst asks the same question at another node, and that job waits. When the first node is back, it is cancelled.

**Cause.** [Both jobs have one ID](../console-job-ids.md), which is what keeps them from both paying. A cancellation names only the ID.

**Set aside.** Comparing costs before each try would miss a second job with the same form, and a `DELETE` that is already on its way. Giving up on the cancellation would let the first job be charged after Cancel.
Taking the ID with a `reuse_only` copy in place of a `DELETE` also misses the same form. Separate IDs paid twice.

**Fix.** A tab sends a random mark with its jobs, which the record keeps. If it cancels a job that it has not seen arrive, the `DELETE` has that mark, and the tab takes a new one. The node then leaves a job with another mark alone, and the page says so. A job that the tab has shown is cancelled whoever sent it.

**Cost.** One more read for such a cancellation. A job that arrives between that read and the cancellation is still cancelled, as it would be a moment later. Marks are kept only once every node is upgraded.

**Test.** `TestOutages/an-unfinished-cancel-spares-a-later-job`, `TestOutages/an-unfinished-cancel-ends-its-own-late-job`.
