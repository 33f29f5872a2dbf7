# Tests that fail by chance

## The problem

CI refused release 0.4.0 because `TestEnrolmentCountsEachSpanOnceAndMembersWithNoEvent` compared a noisy count with the
truth. Its helper paid ρ = 2,000, "a cost that leaves no noise". That was true until the test gained a table with 12 rows
a year. The noise on its two counts then had a scale of 0.38, and the test failed one run in nine.

The aim is that no test fails by chance more than once in a million runs. Repeating the tests can't show that, since a
whole run takes about 50 minutes of processor time. So the rare draws were made certain instead.

## The method

A copy of the tree, which was never committed, had each of the product's random draws replaced by an extreme one.

| Draw | Extreme |
|---|---|
| An answer's noise, in `Noise.Add` | The value that is about 10^9 times rarer than 0. All positive, all negative, with random signs, or always 0. |
| The noisy counts that size a bucket, and a scan's memory | 16 scales and 5.9 scales, either way |
| The two noises on a size class | 9.5 scales each, either way |
| A scan's delay | 0.14 or 3.3 times its mean |
| Spare rows, sizes of batches, offsets of memory and pauses | Always the least, always the most, or mixed |
| A patient's hash | All patients in the first bucket, or all in the last |
| The slots of kept plans and of compiled scans | All keys in one slot |
| Go's clock, through a build overlay of `time.Now` | Starting three minutes before 2032 |

A test that passes on that copy is safe from any one extreme draw. A test that fails there needs its true chance worked
out. The copy failed the test of enrolment at once. To save time, the extremes were combined in five passes over the
end-to-end tests. Not every package was in each: `test/faults` and `test/together` had only positive noise and random signs.

Three more searches covered the tests' own draws:

- Every use of an unseeded generator in a test was listed, and the statistical tests were read. So were the tests that
  require a short text to be absent from an output with hashes or signatures, and those that overwrite random bytes.
- Each unit test ran alone, over and over for a few seconds, which also tries many orders of maps.
- The demo loads the 90 days before today, so its test ran on 71 dates: the next 30 days, and others up to 2035.

## Findings

| Test | Cause | Chance in a run | Mended by |
|---|---|---|---|
| `TestEnrolmentCountsEachSpanOnce…` | Two exact counts at a scale of 0.38 | 1 in 9 | Ten times the cost, and `MustBeExact` |
| `TestAllFeaturesTogether…` | See below | About 2 in a million | A bound from the receipt's scale |
| `TestAWaitingJobWasSentThoughItsNodeIsGone` | It dialled a port that it had closed, and another test's server had taken it | 1 in 5,067 beside tests that took ports very fast | A port that stays bound |
| `TestPercentilesOfAWideColumn…` | Fresh noise against limits that were measured, not proven | Unknown, and never seen | Fixed seeds |
| 19 property tests | Fresh cases in each run | Unknown, and never seen | `RAPID_SEED` in `.ci/run` |
| The peers' benchmarks | A fresh trace in each run | Unknown, and never seen | `SEED` in `.ci/run` |

The checker of `test/together` allowed a count to be off by 3.4·(h + ½), where h is its half-width. Half-widths are whole, so at a scale of
0.354 the half-width is 0 and the allowance was 1.7. Such a count is off by 2 once in 4 million, and a run can have about
ten. Only cells whose interval has no width got a wider bound, and for them nothing changes below a scale of 0.303.

Before their seed was fixed, the eight property tests of `privacy` passed between 30,000 and 2 million fresh cases each.
The other eleven passed thousands each. Outside CI they still draw fresh cases.

These tests failed on the copy, or looked doubtful, and are sound:

| Test | Chance in a run |
|---|---|
| `TestAPatientSeen150DaysAYearIsHiddenAsTheCapSays` | 3 in 10^7. One bound is 5 standard deviations away, and the other 5.9. |
| The tests that look for "admin", "north" or "south" in a signed answer | Under 2 in 10^7 each, that a signature spells the word |
| The distributions of noise in `privacy` | Under 10^−8 together, by Bernstein's inequality |
| `TestJobsThatShareAPlanHaveTheirOwnNoise` | Under 10^−12 |
| `TestHavingAndOrderSeeTheReleasedValues`, `TestOneSeedOnTwoInputsGivesIndependentNoise` | Negligible: dozens of independent cells must be unlucky together |
| Means and answers from shared tables in `test/together` | Roughly 10^−8 for a cell, since several draws must be extreme together |
| The checker of `test/faults` | 2·e^−50 for a count, and 10 standard deviations for a sum |
| Coverage and bias in `query`, areas in `bucket`, stored answers in `test/upgrade` | None, since their seeds are fixed |

No test was found to depend on a later date. Python, R, HAProxy and Prometheus kept the true time, and so took the
certificates to be from the future. MinIO kept it too, and the tests that use it hung, so they are untried on a
later date.

Two tests of `test/operations`, `TestARollback…LosesNoEarlierRow`, failed in every run with all patients in the first
bucket: the rolled-back loads' rows did not come back. Their loads have hundreds of patients, so chance can't do that to
them. It points to a bug in regaining loads that leave some buckets without rows.

## Wrong guesses

- That the first failure of the rollback's test was a race. The hash alone causes it.
- That many helpers would share the mistake. `MustBeExact` found no second one.
- That the slots of kept plans would break a test once in 1,024 runs. No test needs two plans to be kept at once.
- That `TestAConnectionIsReusedAndReplacedWhenItEnds` had a fault. It counted an extra connection in 5 of 342 runs, while
  the test that dialled a closed port ran beside it. Alone it passed 4,500 times. A stray connection is the likely cause,
  but a second try of the two together did not show it.

## What this does not cover

- The fault tests choose their faults and their traffic at random, on purpose. Their rules for noise are bounded above.
  Nothing bounds the chance that a new order of faults finds a bug.
- A client starts at a random node. A test that awaits something on one node and then asks any node has a race, which no
  extreme draw shows.
- The tests load days up to early January 2027, so they need a clock that is past then.
