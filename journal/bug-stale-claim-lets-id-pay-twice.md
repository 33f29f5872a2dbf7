# A stale claim lets an ID pay twice in a healthy cluster

**Found by** a tester's checker of histories, under random faults.

**How it shows.** A home claims an ID and crashes before it logs the job. While the index is away, the ID is answered for other days. Long after all is well, the first request is
charged too, and `GET` gives its answer from then on. The job that paid first is in no list.

**Cause.** The claim stays in the index for good. When the second job's home catches the index up, it is told of the conflict and ignores it (`catchUpIndexes`).

**Open.** No fix was tried. The index could list the second job on such a conflict, and refuse any new claim of the ID.

**Test.** `test/known/cases/stale-claim-lets-id-pay-twice.py`, which is expected to fail.
