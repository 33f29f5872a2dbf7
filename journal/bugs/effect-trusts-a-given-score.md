# An effect took a given score as exact

**Found by** the tests of the statistics' coverage, in release 0.6.0.

**How it showed.** A drug did nothing, and a disease and a site confounded it. With a `log_odds` whose fit had all but missed both, the ratio read 1.68, and its interval missed 1.

**Cause.** The effect weighed patients by the score as it was written. The errors of the fit that gave it were in no total.

**Options.**

| Option | Outcome |
|---|---|
| Measure the imbalance of the score itself | It was built first. It shows arms that don't overlap, and no covariate's imbalance. |
| Measure each term's imbalance, and widen by it | Not built. That imbalance is a fit's score, so reading it as well takes a fit's cost, and it would only widen what a fit corrects. |
| Start from the given coefficients, and skip the search | Not built. By the passes' shares it saves 18% of the job, and one closing step can't mend a poor start. |
| Take only the terms, and fit them | Chosen |

**Fix.** Under sampler 6, lowering splits `log_odds` into its terms, after subqueries have been written out. They become the covariates. The passes for a given score are gone, and no new total is released.

**Cost.** `log_odds` no longer halves the cost. That saving came from leaving the score's error out of the interval.

**What is left.** A confounder that the score does not name is not adjusted for, just as if `covariates` lacked it.

**Test.** `TestAnEffectIsNotConfoundedByTheErrorsOfAGivenScore` in `internal/query`.
