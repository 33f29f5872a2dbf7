# The retry of an open range was refused as another request

**Found by** a tester of release 0.6.0, who killed a home's leader under load, loaded the next day, and retried.

**How it showed.** The same request under the same ID got 409 `id_reused` for good, while no such job existed. A view that was replaced in between did the same.

**Cause.** The first try claimed its ID at the analyst's index, and was never logged. The claim's digest covered the days and the views that the node had filled in.

**Fix.** A job claims its ID under the digest of the request as it was sent (`sent_digest`). A claim of release 0.6.0 has the other digest, so after a conflict the node tries that one too.

**Why an ID still pays once.** Two tries with one digest now differ just as two meanings of a lookup always could. At one home, the first to be logged is the job, and the other is compared with its text. At two homes, the later try must take over the claim, which every shard has to log, and which a shard that has the job refuses.

**What is left.** A claim can be taken over once between two changes of the schemas. So an ID is still refused if two of its tries each die unlogged and its home moves after each. A claim that 0.6.0 left is still bound to its days.

**Cost.** 19 bytes in the record of a job with an open end or a view, and a second round for a true conflict of such a job.

**Test.** `TestAnOpenRangeIsRetriedAfterALoad` in `internal/server/pipeline`.
