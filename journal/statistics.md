# Statistics of a study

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
