# A job that may only reuse was refused because its node had died

**Found by** the retester of the ledger and the clients. The node was killed just after passing the job on, and the retry got `not_free` for good, though the answer was there.

**Cause.** The home asks the job's node to read the answer. After silence an ordinary job waits for another check, but this one's obstacle was already final. It came with [`reuse_only`](console-free-price-then-charged.md).

**Fix.** After silence the home logs no decision for such a job, and tells its node to ask again.

**Test.** `TestSilenceRefusesNoJobThatMayOnlyReuse`.
