# A text of many levels gave sure and wrong fits

**Found by** a tester of the statistics, in sampler 6 before its release. Release 0.6.0 had it less often.

**How it showed.** 20,000 patients were spread evenly over 30 sites, and the first had a lower rate. At the usual cost, 230 of 324 Poisson intervals missed: 2.34 read 1.02 [0.83, 1.28].
A small or empty first level of 12 did the same. With 16 sites, of which the first confounded a drug that did nothing, 30 of 60 adjusted effects missed.
I found that a regression's other terms were confounded too, and that Booleans for all sites but one did the same as a text. Linear fits held, since their curvature's noise is small beside their score's.

**Cause.** The first level has no term. Its patients are told apart along the axis of all the text's terms together, whose curvature is about one term's over the number of levels.
Noise hid that axis first, and the inverse then took the noise's edge for its curvature, which was many times too much. So the search hardly moved along it, and the closing step and its error were both too short.
Each term had only a small part on the axis, so none counted as flat.

**Fix.** It changes only how released totals are read. No total, bound or share changes.

- A patient has one level, so a text's entries follow from its levels' own curvatures. `levels.go` reads those by least squares from the total, the moments and the entries. Each axis's edge is now scaled to the noise that it really has, which along the first level is a quarter for 30 levels.
- A text's terms and the intercept are NULL unless its first level stands four deviations clear of its noise, and the inverse agrees with it.
- `joint.go` finds any axis that is far flatter than the terms that share it, whatever they are. What the closing step may have left along it is counted in the predictor of the patients whom it tells apart. That makes those terms NULL, and widens other terms and an effect.

**What I tried.** Each figure is of 18 answers on 20,000 patients, with the share of intervals that missed. The cost is a multiple of the usual one.

| Cohort | Before | Levels read as levels | With joint errors |
|---|---|---|---|
| Poisson, 30 levels, their terms, cost 1 | 85% | 0% | 3% |
| Poisson, 16 levels, a confounded drug, cost 0.3 | 100% | 28% | 0% |
| The same at a cost of 1 | 94% | 6% | 0% |
| An effect, 16 levels, cost 0.3 | 39% | 0% | 0% |
| Poisson, 29 Booleans, their terms, cost 1 | 85% | 85% | 0% |

- Only making the terms NULL would have left the drug confounded. Reading the levels also gives answers where there were none: with 12 levels at the usual cost, 89% of Poisson's intervals have two ends, against 39%.
- A stricter `isFlat` can't work. By calculation, noise gives every term as large a part on the axis as the text's own have, from a cost at which terms are still closed.
- Joint errors first had no bound from the score. An empty first level then doubled the width of an unrelated term. Only the patients who are left out of balance can move such a term, so they now bound it.
- The check of the inverse first made the intercept NULL if everybody had the first level. The family of hard worlds showed that, as 0.7% more open estimates at every cost. It now applies only if the others outweigh the first.
- Coding the levels symmetrically would also cut the noise of the first level's score. It changes what a pass releases, and so its bound, and was not tried.

**Cost.** Where noise hides the first level, other intervals are wider. At the usual cost, an effect's was 0.76 wide in its logarithm against 0.38 with a first level of 1% among 12, and up to three times as wide with 30 equal levels. The README's study is as it was.

**Test.** `TestIntervalsHoldWhereManyTermsTellAFewPatientsApart`, whose cases each failed before their fix. The tester's three scripts now pass.

## A drug that stayed confounded

**Found by** a tester of that fix. Of 30 equal sites, given as 29 Booleans, the omitted one had 4.5 times the rate and gave a drug to 73% against 12%. The drug did nothing, and read 1.43 [1.09, 1.90] in a Poisson fit at the usual cost.

**Cause.** The joint axis was found, but too little was allowed along it, in two ways.

- The drug's part on the axis was read where the search had stopped. The omitted site's rate is too low there, and so is its curvature. That part was 0.05, give or take 0.02, and 0.15 at the best fit.
- The bound from the patients who are out of balance took their squared distance in the drug to be 2 variances, and here it is about 3. The interval's reach was then hardly more than the bias.

**Fix.** For a term that is not one of the axis's own, the error now grows by as much as those patients' curvature may, and the bound takes 4 variances. That figure is a choice, so a stronger confounder can pass it. No estimate moves, and a fit with no joint axis is as it was.

The table gives the drug's intervals that missed, and their median width in the logarithm. Each answer had a new cohort of 20,000.

| Cohort and ρ | Before | Growth alone | Both |
|---|---|---|---|
| 29 Booleans, 0.3 | 3 of 100, 0.94 | 1 of 100, 0.94 | 1 of 100, 0.96 |
| The same, 0.1 | 8 of 30, 0.78 | 6 of 30, 0.78 | 0 of 30, 0.87 |
| The same with more cohorts | 24 of 100, 0.72 | | 0 of 100, 0.92 |
| The same, 0.03 | 10 of 30, 0.79 | | 10 of 30, 0.79 |
| 21 Booleans and 2.7 times the rate, 0.06 | 4 of 40, 0.87 | | 0 of 40, 0.91 |
| Logistic, 29 Booleans, 0.01 | 6 of 40, 0.70 | | 4 of 40, 0.80 |
| 29 Booleans and a low first rate, 0.3 | 0 of 20, 0.35 | 0 of 20, 0.35 | 0 of 20, 0.47 |
| An empty first level of 12, 0.03 | 1 of 30, 0.30 | 1 of 30, 0.30 | 1 of 30, 0.31 |
| One text of 30 levels, 0.1 | 8 of 100, 0.44 | | 8 of 100, 0.44 |
| The same, 0.3 | 2 of 60, 0.21 | | 2 of 60, 0.21 |

On a real node, the tester's script missed in 63 of 160 answers over four cohorts, and now in 8 of 160. None is NULL, and the median width rose from about 0.67 to 0.95.
The hard worlds of the manual keep their figures for open intervals and widths.
A node's answers at 0.3 are like those of the table at 0.1. I did not find out why, so the costs at which this fails may be three times higher on a node.

**Test.** The last case of `TestIntervalsHoldWhereManyTermsTellAFewPatientsApart` held in 29 of 40 before.

## What is left

At 0.03 that drug still misses in a third of the answers, which `TestKnownManyTestsCanLeaveATermConfoundedAtALowCost` shows. The fix changed little there, probably since no axis then counts as joint.
With the sites as one text, the tester saw 15 of 120 miss over three cohorts. The fix does not change that, and new cohorts gave 10 of 160.

Booleans are not known to exclude each other, so their joint axis has to be found in the noisy entries. It is sometimes read too high, and then counts as seen.
With 29 of them in a Poisson fit at 0.3 of the usual cost, 3 to 5 of 20 answers missed, and nearly all others were NULL. Under another seed 4 of 40 did, and 54 of the 121 terms that were not NULL held. At the usual cost and three times that, at most 2% missed. At ten times, 1 answer of 18 did, under each of two seeds.
The same can happen to a text whose first level is just at the noise's edge: up to 1 answer of 18 missed there, which is most of the few that were not NULL.

[Counting a widely shared axis as flat up to twice the edge](../trials/joint-axes-flat-to-twice-the-edge.patch) failed. Up to 3 of 20 still missed, and a logistic fit lost its answers at ten times the usual cost.

Twelve numbers with a nearly constant sum missed in 17 of 480 Poisson and logistic intervals, which is no more than they may.
