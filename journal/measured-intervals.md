# Intervals that are measured, and not assumed

This replaces the parts of [the statistics of a study](statistics.md) on intervals, curves and the end of a fit. The mechanism and its proof stay.

## The problem

On realistic cohorts, six of release 0.6.0's seven statistics failed. A rate ratio of 0.50 read 0.95, and a risk of 15% read 25% ± 0.7.
Each had taken something for granted that its pass did not release: one dispersion, Poisson's variance, even censoring, or that five steps are enough. Mending formula after formula had left those in place.
The tests passed because their cohorts were kind, and because a curve's truth was the same method's answer for a large population.

Sampler 6 follows four rules. Release each variance. Certify a fit from released totals. Bound what a grid or the noise hides. Give all passes one cohort, and all answers one way out.

## Why it is still private

Nothing new leaves a scan but more coordinates of a pass's vector, and more passes. The shares of the passes still add up to the job's ρ. So the proof needs only that one patient's vector is no longer than its pass's bound, for any row and any earlier noise.
Every value is clamped to its column's size, and every weight is rounded down.

| Pass | New coordinates of a patient | Why they are bounded |
|---|---|---|
| Rates | 0.2·*yt* and 0.15·*t*², with *t* as a part of `until` | Each is at most its weight. The squared bound goes from 1.12 to 1.19. |
| Curves | None. The patient is in one of more places. | Their vector is still one column of the root, and the first is the longest. |
| Table 1, for a number | Chebyshev's third and fourth polynomials, and a point on a circle, each times ⅛ | Each polynomial's column clamps it to ±1. A point is one of the first quarter, which are rounded inwards, with its two coordinates swapped or negated. That adds 3/64 to ½. A NULL has 0 in all of them. |
| A line's survey | The outcome's square | It lies from −½ to ½, like a number's. |
| A fit's closing pass | None: it is one more pass of the old form | |
| That pass, for a count or a line | The squared residual goes to one of six coordinates, by its size. Band *b* takes squares from 4⁻ᵇ⁻¹ to 4⁻ᵇ of the greatest, and the last takes all below. Each is multiplied by 4ᵇ. | The bands are disjoint tests of one integer, so a patient is in exactly one. There they add at most what the greatest square added to the one coordinate before. The bound is the same. |
| A fit's variance pass | min(*k*·*w*²*r*², *w*·*c*) takes the place of the weighted curvature, whose bound is *c* | It is at most *w*·*c*, and *w*·\|*z*\|² is at most the squared radius, as before. The factor *k* follows from noisy totals. |
| An effect's outcomes | 0.25·*m*²*y*, 0.2·*m*²*yt* and 0.15·*m*²*t*², for a matching weight *m* ≤ 1; and *m*·√*w*·*z* times 0.45·*y* and 0.15·*t* | √*w*·\|*z*\| is at most the radius. Each outcome adds 1.47 to the squared bound. |

A patient is in one arm, so the arms' coordinates don't add up. Outcomes that don't fit the columns of one pass go in several, which divide the share.
Which patients count, the new scaling of rare tests and the new room for residuals change only constants that the bound already allowed to be anything. A fit's weighted amounts now round to the nearest integer, and the ends of their range are integers.

`TestNoPatientMovesAPassByMoreThanItsBound` and `TestNoEarlierPassMakesAFitPassItsBound` try extreme rows after extreme earlier passes. The first caught a mistake of mine before it landed:
a NULL in a column that was declared never NULL put a number at the corner of the circle's square, 0.3% past the bound. It now counts as the least value.

A job that 0.6.0 priced and that still waits has noise for the old bound. It is planned again only if that noise covers the new bound, and is otherwise cancelled with no charge.

A second reading of the banded squares found no hole: the bands are disjoint, and each one's column clamps it to its top.

## A released variance

A variance *V* that is read with noise of deviation τ is taken at *V* + 1.5τ²/(*V* + the rest + τ), and at least half of that margin. The margin is Student's correction when τ is small, and about 1.5τ when *V* is lost.
I first cut *V* at 0 and added 2τ²/(…). That threw away what a negative reading says, and added about 0.003 to the variance of an adjusted ratio with 40 covariates, whose other errors came to 0.0055.

## Fits

The old search stays, since it had been tuned for 42 terms at a low cost. But nothing now rests on it. Two more passes read the score, the curvature and Σ*w*²*r*²*zz*ᵀ at its last coefficients, and only their score is used.
One Newton step *s* is left. If the curvature's logarithm changes by at most *R* a unit, the true step lies from log(1 + *Rs*)/*R* to −log(1 − *Rs*)/*R*. For a test *R* is 1.
So an end is open where noise lets *Rs* reach 0.9. A group with no outcomes has *s* = −1 at every coefficient, so this one rule replaces those about steps that don't shrink.
An interval also grows without limit as a term nears that point, so those that just keep their ends are no longer the ones that miss.

Two things are still estimates: *R* of a number, which comes from its spread and its distance from the end of its range, and the curvature's entries, which are averaged over passes with an allowance for drift.

| Choice | Why |
|---|---|
| The variance has a pass of its own | In the closing pass it would have doubled the columns, and cut a model from about 14 numbers to 10. Both passes carry the score, so little cost is lost. |
| A rare test is scaled to at most 0.75 of the radius | At unit variance, the patients of a 1% test had a weight of about 0.05 in a small model, and so a third of the score that they could have. |
| Poisson's residuals get room for three times the usual mean at the longest exposure | The start was clamped to one event there. Weighing patients by their own time would need less room, but biases a time to an event. |
| A line's squared residuals are magnified, and cut at four deviations or more | A deviation of a three-hundredth of the range is otherwise lost in the noise. The uncut total shows what was cut. With a cut at eight, intervals were 31% wider than their quote. |
| A line's survey has the outcome's square | The bounds widened as if the deviation were an eighth of the range. At 1,000 times the usual cost, intervals were 1.97 times as wide as R's, and are now 1.17. |

What failed: the step's size, summed over all axes, declared three of six fits with nine unused levels unsettled, since noise alone makes it long there. It is now cut along each axis.
A text's first level, which has no term, [needed a reading of its own](bugs/first-of-many-levels.md).
And cutting one term's step left the constant making up for the whole of it, which moved an intercept by 6.

## Rates

The variance of Σ(*y* − rate·*t*) follows from three more sums. Crude, stratum, standardised and weighted rates are all straight lines in those tallies, so one function gives their variances.
A stratum whose time is lost in the noise keeps its events. Only the other groups' time there needs a rate, which is borrowed from their own events, with an error of twice its size. If that is over a quarter of all time, or [more than the rate's other errors](bugs/borrowed-rates-and-cut-squares.md), the rate is NULL.

## Curves

A step has up to twelve places and one for its last day, and the first days have narrower ones. In a place of several days, censored patients leave first and then last, and the gap counts as a possible bias.
Joining the two intervals would have been simpler. By calculation it is 23% too wide under heavy censoring, where allowing for a bounded bias takes 10%. The log-rank test puts one arm first and the other last.
A curve is NULL from the step in which its patients are lost in the noise, unless under a tenth had survived. Steps are pooled by their precision.
The finer grid has more noise, and two arms at 5% and 2.5% were still reversed in 2 of 150 answers. The value that is shown now comes from running sums that were made to rise, which halved its variance there.
The test first stopped where the smaller arm was lost, which is just where noise had added to its events. It raised 9.7% false alarms at the usual cost, and 6.1% once it went by both arms together.

## Effects

The last pass releases the slope of each weighted rate in the score's coefficients. That gives the error from the score's noise, and for an arm's rate from its sampling too. It replaces a supposed spread of risk of 0.8.
The first version took the slope as read along every axis. With one unused level, the README's ratio was 0.93 [0.47, 1.81], where 0.6.0 gave 0.84 [0.70, 1.01]. A slope that is only noise had been multiplied by an error that had no limit.
But a term that noise hides has few patients. They are now all supposed to have the event, which gave 0.87 [0.72, 1.05].
I first went back to the slope if it was three deviations from 0. Noise alone did that in 2 of 720 answers, whose intervals were then 2.5 times as wide.

A given `log_odds` [only names the terms](bugs/effect-trusts-a-given-score.md), which are fitted again.

## Table 1

A mean is read exactly, and a deviation's error comes from the fourth moment. No cost can show that nobody lies at the far end of a wide range, so a narrow number's variance has a loose upper limit.
With only that, 9% of the estimates were open at the highest cost, all of them standardised differences. A second pass would not help. The mean point on a circle gives a lower limit in the same pass, which is what closes them.

## The family of hard worlds

    go test ./internal/query/study -run Family -v -worlds 30 -cohorts 15

Each world mixes small arms, rare or common outcomes, falling hazards, lumpy censoring, a long declared range, rare confounders, unused levels and NULLs. Its truths are planted or summed from the population, and R gives the widths.
[The manual](../docs/statistics.md#how-well-the-intervals-hold) has the results. Add `-release-0.6.0` for the old methods.

A count was first declared up to 2,000 times its mean. Noise then left 7% of Poisson's estimates open at the highest cost, and most of that no fit can help. It is now declared up to twice the population's greatest.
One world's treated rate held in only 88% of 300 cohorts. That was the tests' own engine, which put both arms' partial sums in the first.

## What it cost

These are widths at the usual cost against no noise, for 20,000 patients and 40 covariates. The times are a node's processor time for 100,000 patients with 11 covariates, as means of five jobs on a busy machine. [Most of that time was won back](speed-of-a-study.md).

| Statistic | Width in 0.6.0 | Now | Time in 0.6.0, ms | Now |
|---|---|---|---|---|
| Table 1 | 1.56 | 1.56 | 62 | 90 |
| Rates | 1.15 | 1.15 | 42 | 40 |
| Curves | 1.3 | 1.6 | 36 | 44 |
| 51 curves of 25 steps, with a competing event | | | 48 | 1,074 |
| An effect | 1.13 | 1.39 | 308 | 426 |
| A logistic fit | 1.17 | 1.33 | 262 | 364 |
| A Poisson fit | 1.17 | 1.38 | | |
| A line | 1.25 | 1.37 | | |

An effect with 40 covariates holds in 98.7%, so it is wider than it need be. Its slopes are mostly noise at that cost, and are taken at their upper limit.

The usual costs stay, and `bench/study` got 25 studies from a cap. The manual had said 28, which is what those costs give without the benchmark's second, plain Table 1. The README's job costs the same 2.25% as before.
By calculation, the old widths would take 2.2 times the ρ for curves and up to 3.4 times for the effect, which leaves about 12 studies.
