# A tab's unfinished Cancel ends a later job (open)

**Found by** a trial of clients and answers. A job never arrives, and its Cancel cannot be delivered. The analyst asks the same question at another node, and that job waits. When the first node is back, it is cancelled.

**Cause.** [Both jobs have one ID](../console-job-ids.md), which is what keeps them from both paying. A cancellation names only the ID.

**Not fixed.** Comparing costs before each try would miss a second job with the same form, and a `DELETE` that is already on its way. Giving up on the cancellation would let the first job be charged after Cancel.
Taking the ID with a `reuse_only` copy in place of a `DELETE` also misses the same form. What is left is a mark of the sender in every stored job and cancellation, which changes how entries apply, and was not built.
Separate IDs paid twice. Of these this failure is the mildest: nothing is charged, and the page says that the job was cancelled.

**Test.** `TestOutages/known-an-unfinished-cancel-ends-a-later-job`, which skips itself while the bug shows.
