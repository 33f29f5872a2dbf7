# Casts of tiny floats held up other analysts for a minute

**Found by** a trial of answers, clients and files. A chain of `::numeric::float` on `age * 1e-320` was estimated at 0.3 s and took 63, in work that cannot pause.

**Cause.** `strconv.ParseFloat` takes about 20 µs, and not 0.1, for a number at either end of a float's range. A cast to `numeric` calls it twice, and a cast of text once.

**Fix.** A float at those ends is not rounded to 15 digits. A cast of text takes no exponent of three digits, and counts the text's length as work.

**Not done.** Letting a release pause would contain any wrong estimate, but it would have to give up and regain two kinds of turn, which is a new mechanism. Pricing each cast at its
worst would refuse ordinary queries on 520 codes.

**Cost.** A row's text such as `1e-100` casts to NULL.

**Tests.** `TestFloatsAtTheEndsOfTheRangeAreNotReadAsText`, `TestTooMuchWorkIsRefusedFromThePlan`.
