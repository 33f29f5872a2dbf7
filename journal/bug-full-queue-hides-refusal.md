# A full queue hides a final refusal (open)

**Found by** the tester of the last fixes. While an analyst's queue is full, a job that can never fit gets 429 in place of 422, and one that would wait under a used ID gets 429 in place of 409. Under `dpf-n` so does one that its own arrival would pay for.

**Cause.** The home says that the queue is full if anything stands in the job's way, before it asks whether that is final, or whether the ID is taken (`submit`, in `internal/ledger/leader/home.go`).

**Not fixed,** and no fix was tried. Nothing is charged, and the right reply comes once the queue has room.

**Test.** `test/known/cases/full-queue-hides-refusal.py`, which is expected to fail.
