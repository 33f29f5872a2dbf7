# A borrowed rate and a cut square were trusted too far

**Found by** a tester of the statistics, in sampler 6 before its release.

**How it showed.**

- An arm had 60 old patients, with five times the rate of the other arm's. Its standardised rate of 191 read 70 [42, 99] at the usual cost, in 10 of 10 jobs.
- Of 20,000 patients, 2% cost ten times what the rest did. With 13 covariates, their coefficient's interval was 0.7 times as wide as R's.
- A Table 1 of 80 numbers was refused as too large. Release 0.6.0 answered it.

**Cause.**

- A stratum whose time noise hid borrowed the others' rate, with an error of half. Nothing bounds the true rate.
- The variance's pass cuts squares at four deviations of the whole cohort. What it cut was put back only if it stood clear of the uncut total's noise, and then as if those patients' terms were of nearly the usual length.
- Each number took up to six steps of the program, and each step copies all earlier columns.

**Fix.** The first two change only how released totals are read, and the third changes no total.

- The rate is NULL if what it borrows is more than its interval's reach. Otherwise twice that counts as an error. The group's own events in the stratum can raise it.
- What was cut goes mostly to the directions that have most of what was left. A line also goes by how near the cut its squares are in that direction.
- A number takes one step.

**Cost.** More standardised rates are NULL, and the rest are wider if they borrow. In the hard worlds at the usual cost, 19% of the rates' estimates are now NULL or open, against 18%. The regressions' rows of that table were measured before this.

**Left.** A Poisson fit had only the first half of the second fix, and [was mended later](two-intervals-too-narrow.md).

**Test.** `TestIntervalsHoldWhereThoseOfRelease060DidNot`, `TestASmallArmWithMostOfALinesSpreadHasItsOwnError`, `TestATableOneHasAtMostOneStepForEachNumber`.
