# Reuse misses a better answer that has another kind of noise

**Found by** the tester of the ledger and scheduler.

**How it shows.** A count is answered to within 2 or 3, for `error` 2, for `epsilon` 1, or beside another count for `rho` 0.5. The same question with `error` 20 is then charged, for a worse answer.

**Cause.** The fingerprint that finds an earlier answer includes the mechanism, and how the cost is divided among several noises (`internal/query/plan.go`). Accuracies are compared only within one fingerprint.

**Open.** No fix was tried.

**Test.** `test/known/cases/reuse-misses-better-answer.py`, which is expected to fail.
