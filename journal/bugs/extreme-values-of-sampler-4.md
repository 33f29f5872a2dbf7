# Long floats, far dates and long IDs

**Found by** testers of 0.5.0, as leads.

**How it showed.** `ROUND(37.300000000000004, 15)` became the float 37.3. `DATE '9999-12-31' + 1` was NULL. A lookup's `(id + 0)::numeric` was shown with 16 of its 18 digits.

**Cause.** The mend of [17 digits](float-of-17-digits.md) went by bounds that a rounding or a text does not have. Dates ended with the year 9999. The check of shown numbers knew only whole types.

**Fix.** Under sampler 5 those functions have twins (`expr/twin.go`), which the binder chooses in one place. A twin keeps the function's identity, by which the planners know it. Each node has a `reach`, the size to which constants and declared values can take it. That decides which older answers end, and which numbers are too long to show. An outer query's rules now count for reuse too.

The random thresholds then found that `TRUNC(y / y)` was 0 on a row of `VALUES`, whose fraction had gone on in floats. Public rows are now rechecked with every digit, as declared values are. An outer query's rows are not, since nothing may fail after the charge.

**A wrong guess.** At first only sampler 4 noticed that a folded `ROUND` needed its twin. A new job then had the old fingerprint, and would have got the wrong answer. What is recorded must not depend on the sampler.

**Left.** A total has no reach. So an answer of 0.5.0 is still reused if its outer query added a noisy total of over 700,000 days to a key. `to_char` writes a year before 1 with a sign.

**Tests.** `internal/query/extremes_test.go`.
