# Statistics of a study

This is the design of release 0.6.0. [Intervals that are measured](measured-intervals.md) replaces its intervals, its curves' grid and the end of its fits.

## The problem

A Table 1 in plain SQL divides its cost equally among 80 totals, and each pays for its own worst patient. There was no curve or regression, and intervals held only the noise.

## One mechanism

Every statistic reads a relation with one row for each patient, in one or more *passes*. In a pass, each patient's row gives one vector of integers, the vectors are added up, and every coordinate of the sum gets the same discrete Gaussian noise.
All else is computed from the noisy sums. A later pass's vector may depend on them.

A pass is an ordinary program: the cohort's own operators, a Group that leaves one row a patient, and a scan of sums. So it runs on either engine, and is priced, pinned, repeated and charged wide as one part of a plan of parts.

## Why it is private

1. **A patient has at most one row.** The planner refuses a relation that could have more, and the Group would leave one anyway.
2. **A row's vector has a length of at most the pass's bound,** whatever the row and whatever earlier passes gave. Each method argues that beside its code, and a test tries extreme and random rows on every pass.
   The vector is a fixed linear map of the scan's cells, in exact integers, so the sum moves by just that vector.
3. **So a pass is a Gaussian mechanism** with that bound as its sensitivity. Its price is that of a count of patients with the same ratio of bound to noise, under either kind of cap.
4. **Passes compose,** also adaptively. Their number, bounds and noises are fixed before the charge, and only their constants follow from earlier noisy sums.
5. **A pass's time** follows from the shape and its program, and so from noisy sums that are paid for. Each pass pays for its own delay.
6. **A retry draws the same noise.** A pass's noise follows from the seed, the plan, its number and its exact sum. The next pass follows from that by arithmetic that is the same on every processor.

## The vectors

| Statistic | A patient's vector, in their group's coordinates | Squared length |
|---|---|---|
| Table 1 | 1; ±½ for each test; one 1 for each category; for each number its place in its range, from −½ to ½, and that place's square, likewise | 1 + ¼, 1 or ½ for each characteristic |
| Rates | The event, and 0.35 of the part of the longest follow-up | 1.12 |
| Curves | A column of the square root of the matrix of running sums, from the step at which follow-up ended | 1.85 for 12 steps, and 3.3 for 1,095 |
| A model's pass | The residual times the scaled terms *z*, and the curvature times *zz*ᵀ, each times min(1, *C*²/\|*z*\|²) | Fixed, as the terms are scaled so that *C* is a constant |
| An effect's last pass | For each outcome: the weight times the event, 0.3 of its square, and 0.3 of the weight times the part of follow-up | 1.18 for each outcome |

A NULL takes the place of its value's coordinates with one of no greater length, so missing values cost nothing.

## Intervals

An interval is the set of true values from which the estimate is within 1.96 deviations, with the variance of sampling at that value added to that of the noise. For a share with no noise that is Wilson's interval, and for a rate the score interval.
Taking the variance at the estimate fails where noise has pushed that to 0. A curve's two variances come from its derivatives in the counts, which gives Greenwood's formula for a plain curve.

## Fits

A survey of the means centres the terms and scales them to equal spread. Five passes of Newton's method follow. Each releases the score and the curvature, but only three pay for the curvature's entries.
With no noise it is the usual method, and agrees with R's `glm` to 2% of a standard error. Passes are averaged by their precision, unless a score is more than noise explains.
The bounds widen as the noise becomes small beside the sampling error, so the weights become 1.
At first that looked only at the score. The curvature's noise then grew with the cost, and a Poisson model of 2,000 patients had intervals up to five times too wide at ρ = 30,000. So they widen only while that noise stays under 0.1% too.

A public guess at the curvature would save about a third of the cost. But intervals would then be too narrow for correlated covariates, with nothing to show it.

These were tried on one cohort of 20,000 with 42 terms and 1,300 events. Each figure is the half-width for the drug in a Poisson model, where sampling alone gives 0.115.

| Step | ρ = 0.5 | ρ = 5 |
|---|---|---|
| Newton's steps, with a floor on the curvature's eigenvalues | 1.6 | 0.94, and diverging |
| A rare outcome's curvature is magnified, and cut for the few who pass the bound | 0.87 | 1.08, and diverging |
| The intercept makes up at once for the spread that a step adds | 0.46 | 0.15 |
| Eigenvalues are drawn together again, and steps trust them | 0.56, and diverging | 0.17 |
| Only the variances trust them | 0.16 | 0.17, and swinging |
| A step that went too far shortens the next (kept) | 0.15 | 0.15 |

I expected the score's noise to be the limit. It was the curvature: a stale or noisy one makes the steps swing.
The effect first kept the model's weights in its last pass. Its rates were then those of a healthier population, and held the truth in 88% to 92% of 200 cohorts.

## What 5,000 cohorts showed

The benchmark kept each intermediate value of its whole population, which came to 14 GB for two million patients. That is the likely end of a run that gave no result. It now draws the population in parts,
and takes patients in blocks, with six tests to a byte. All seven statistics of 200,000 patients take 1.4 s of a core. A test compares every pass with the engines' naive twin.

Intervals were 6% too narrow on one small cohort, and Poisson's far too wide on large ones. Both came from one stale curvature, read at a step when the intercept was off. These changes add up, for a Poisson model of 42 terms at ρ = 0.3, in 100 to 400 cohorts of 20,000:

| Change | Held | Width, against no noise | What was still wrong |
|---|---|---|---|
| None | 98.6% | 1.76 | The intercept held in 79% |
| Every pass reads the curvature's total, and a rare outcome's cut applies to the residual too | 95.7% | 1.28 | Age was 0.8 deviations too high, and held in 83% |
| Every pass reads its means too, and only centred entries are averaged | 96.2% | 1.18 | At ρ = 0.1, strong effects shrank by 0.8 deviations |
| What a short step leaves of the score is carried on, and the last step is whole | 96.0% | 1.18 | They shrink by 0.25 |

The means were the larger gain, which I had not expected. Patients at risk are older and sicker, so the uncentred matrix has one large eigenvalue, which the removal of noise shrank. The total and the means take about 8% of the score's cost.

A screenshot then showed what 42 terms had hidden. In a model of five or six, the few patients with a rare covariate get a weight of about a tenth, and the score's variance goes with its square. These are a covariate that 2% have, in 500 cohorts:

| | Logistic | Linear | Poisson |
|---|---|---|---|
| One dispersion for all terms | 100%, at 2.4 times the width | 99.4%, 2.8 | 97.8%, 2.6 |
| Each test's variance allows for its patients' weight | 96.0%, 1.3 | 95.6%, 2.0 | 89.6%, 1.6 |
| A test's step follows the curve of the mean | 96.0%, 1.3 | | 96.6%, 1.75 |

The first had hidden a bias: noise moves such a coefficient by 1 or more, and from either side a straight step on an exponential lands too high.

A tester then gave a cost with a deviation of 55 its declared range of 50,000. The survey lost its variance in the noise, scaled it for a far larger one, and the fit shrank it to 0 with a narrow interval: 1 of 30 held, and 3 of 30 for an effect that it confounds.
Such a number is now scaled by its mean's distance from the end of its range. If it is still lost, or lies within one step, all intervals are unbounded. A note alone would have left an unadjusted effect looking adjusted.

Two faults were outside the fits. A standardised difference ignored the error of its divisor, so that of age held in 92.6%. And **a curve counted patients who were censored on its last day as at risk for half of the last step.**
A cohort that caps its times has most of them there, and a risk of 3.1% came out as 4.4%. The benchmark could not see that, since its truth is the same method's. A test of a quote's accuracy did.

## Hard cohorts

Testers reported three wrong answers: an interval of [0, 0], a number that was 5% to 20% too low, and a finite interval under separation.
`hard_test.go` now draws 67 kinds of awkward cohort of 20,000, at five costs from ρ = 0.005 to no noise. Over half of them failed, so the three were a small part.

    go test ./internal/query/study -run HardCohorts -v -hard-cohorts 200

| Fault | Held before | Change |
|---|---|---|
| An estimate below 0 had its interval cut to a point | | The interval is about the clamped estimate. |
| The standardised difference of shares of 0.1 and 0.9, and of a number whose variance is lost in the noise | 56%, and 0% | Its ends are the extremes on an ellipse of its two inputs. |
| The deviation of an exponential number | 67% | Its kurtosis is a beta distribution's. |
| A standardised rate whose heaviest stratum is small | 70% | Its variance counts two unseen events there. |
| 137 ± 3 in a range of 999 | NULL below ρ = 20 | The first three passes rescale it. It is fitted from 0.005. |
| A strong number, and two that matter by their difference | 0% | Steps were cut for each number. They are now cut together, and the curvature narrows as a logistic curve steepens. |
| Separation by a number, by two terms or by a text's first level, no events at all, and arms that don't overlap | 0% to 60% | `trust.go`, below |
| An empty or repeated term, under noise | Finite intervals | It is NULL if flat axes give it most of its noise. They had a prior of 0.5 for each deviation. |
| A linear outcome that fills little of its range, at a very high cost | 0% | Squared residuals were rounded down to 0. They have 11 more bits. |

Separation was looked for only in a test whose coefficient had passed 3. Under noise a fit stalls long before that, as soon as the outcomes that it expects are about as few as the noise.
So the rule is now the cause: **a term has no interval if noise could hide all of its outcomes,** and lacks one end if its steps don't shrink. Other rows follow it if they take much of their error from it.
I tried to keep the end nearer 0 in the first case too, and gave that up on paper. With a rare outcome, a large positive coefficient is open towards 0, and not away from it.

Three other changes came from the same cohorts and the benchmark. An early pass has four times the last one's noise, and could throw a rare outcome's coefficient where the fit never recovered. Damping such steps took the errors of age from 1.37 to 1.06 of what its interval says.
Rounding a number to its steps flattened its slope by 0.38 deviations, which Sheppard's correction takes to 0.07. And a variance shares the noise of its mean, without which the standardised difference of age held in 93.3%.

### The Poisson row that held in 92.5%

Age was 0.19 deviations too low, and its errors 1.06 times too large. These are 800 cohorts at ρ = 0.3:

| Change | Bias | Errors | Held | Width of all rows |
|---|---|---|---|---|
| None | −0.19 | 1.06 | 92.8% | 1.17 |
| The curvature is bought earlier, in the best of three ways | −0.10 | 1.07 | 93.0% | |
| Longer steps | −0.03 | 1.08 | 92.5% | |
| The carried score is trusted a third as much | −0.09 | 1.01 | 94.2% | 1.23 |
| Each term keeps its own curvature (kept) | −0.10 | 0.99 | 94.5% | 1.19 |

I took it for a fit that had not converged. But drawing the eigenvalues together also evened out the diagonal, and so overstated the curvature of a term that has less than the others.
In 5,000 cohorts the rows now hold in 94.5% to 97.2%. The highest is the rarest disease.

### The planted hazard ratio

An adjusted effect's intervals hold the population's weighted rate ratio, which is what it estimates. Each patient's own hazard ratio is a little further from 1, since the frailest leave the untreated arm sooner.
That gap doesn't shrink with the cohort, so at 200,000 it shows: 95.4% of 5,000 intervals hold the population's ratio, and 92.5% the planted one. Only a model of the outcome would close it, and `poisson_regression` is one.

### No split of a study's cost reaches a width of 1.15

A study of 20,000 has ρ = 0.046. Dividing that for equal widths gives Table 1 0.017, rates 0.0074, curves 0.011 and the effect 0.011, and widths of 1.25, 1.21, 1.20 and 1.25, in 100 cohorts.
That widens the study's main result, so the usual costs stay. A width of 1.15 needs 0.03 for Table 1 and about 0.016 for curves, which would be about 15 studies from a cap, and not 25.
Table 1's bound is that of a patient with every disease or with none. Clipping to a usual patient's would halve its square, but bias every share in a sicker arm, so I did not build it.

## What is left

- Each pass derives the cohort again. Keeping each patient's row between passes would make a fit several times faster.
- There is no hazard ratio. An effect from an earlier score held the planted ratio in 95% of 600 cohorts, with that score fitted at ρ = 0.05. It can't allow for a cheaper one, or see that the score's arms don't overlap.
- Errors suppose one dispersion, as R's `lm` does. If an arm of a tenth varies four times as much as the other, its interval holds in 62% to 67%. A sandwich would cost about as much again as the curvature.
- Near the cost at which a term becomes NULL, the answers that do have an interval are those whose noise fell one way. With 60 events at ρ = 0.05, 92% of all answers hold, and about four fifths of the third that have ends.
- Terms are scaled one by one, so two numbers that nearly repeat each other need a high cost. Age and its square need more than ρ = 0.5.
