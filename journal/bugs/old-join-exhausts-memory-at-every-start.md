# A join that 0.4.0 had charged still exhausted memory after the upgrade

**Found by** running the case of a tester of cohorts across an upgrade.

**How it showed.** Release 0.4.0 charged a join of noisy results with 25 million pairs. Each node that took the job over ran out of memory, whatever its release.

**Cause.** [The bound on such a join](join-to-filtered-window-counts-each-patient-once.md) is mended only for new jobs. A charged job is planned as it was, and nothing limited a join while it ran.

**Fix.** A join that passes both its planned size and four million cells fails its job. That depends only on noisy values, so it tells nothing more. Planning old jobs by the true bound would also have failed the small ones, whose answers must keep their bytes.

**Cost.** Such a job stays charged, and has no answer.

**Test.** `TestAJoinThatSampler3TookForSmallFailsItsJob`.
