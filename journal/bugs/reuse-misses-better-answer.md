# Reuse misses a better answer that has another kind of noise

**Found by** a trial of the ledger and scheduler.

**How it shows.** A count is answered to within 2 or 3, for `error` 2, for `epsilon` 1, or beside another count for `rho` 0.5. The same question with `error` 20 is then charged, for a worse answer.

**Cause.** The fingerprint that finds an earlier answer includes the mechanism, and how the cost is divided among several noises (`internal/query/plan.go`). Accuracies are compared only within one fingerprint.

**Fix.** The noises under one fingerprint rise together, so one number orders them. A job now carries the fingerprints of the other ways to give its cost, each with the largest
such number that widens none of its intervals (`query/alike.go`). The ledger tries them in turn, and what earlier releases noted is found as it is. Between mechanisms the
variance may not grow either, unless the job asked only for an error. Jobs with one `min_group_size` now share a fingerprint, and their answers are also noted under that of a ρ or an ε.

**Not taken.** One fingerprint with a comparison noise by noise would not find earlier releases' answers, and a question's list of answers could grow without bound.

**Test.** `TestABetterAnswerWithAnotherKindOfNoiseIsReused`, and `TestAnAnswerIsReusedWhenItIsAsAccurateHoweverItsCostWasGiven` for all pairs of some 100 costs.

**Cost.** About 10 µs of planning for each noise. A job that may reuse logs 45 bytes for each of one to four more fingerprints, and looks under them all if it finds no answer.

**Still open.**

- Beyond its own `min_group_size`, an answer counts as its worst noise, which misses some with means of very different ranges (`test/known/cases/reuse-misses-better-answer.py`).
  One more fingerprint cannot close it. The inverse of a mean's margin is (A / error + 2) / size, where A follows its range. With two ranges, two answers can each be the better for one mean, so
  no single number orders them. A fingerprint for each `error` would only move the miss to jobs that change both. The ledger would have to keep and compare every noise, which changes its format.
- What 0.2.0 answered under `off` has no fingerprint left. Finding it would take planning every stored job again, which was not tried.

**Beside it.** Kept plans were suspected of showing by their speed what others ask under `own` or `off`. None is kept then, but one from before such a change was still
used. It no longer is (`TestAKeptPlanIsNotUsedOnceAnalystsMayNotLearnWhatOthersAsk`).
