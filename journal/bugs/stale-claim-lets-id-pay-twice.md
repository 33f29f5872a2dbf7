# A stale claim let an ID pay twice in a healthy cluster

**Found by** a trial's checker of histories, under random faults.

**How it showed.** A home claimed an ID and crashed before it logged the job. While the index was away, the ID was answered for other days. Long after all was well, the first request was
charged too, and `GET` gave its answer from then on. The job that paid first was in no list.

**Cause.** The claim stays in the index for good. When the second job's home caught the index up, it was told of the conflict and ignored it.

**Fix.** A job that is logged already conflicts with nothing: the index keeps its claim beside the other, and lists it. An ID with two claims takes no new request, and a read tries both.

**Test.** `TestAClaimWithoutAJobYieldsToTheJobThatTheIndexMissed`. The trial's script now gets 409.

**Cost.** None of its own. See [the other fixes to IDs](id-names-two-requests.md).
