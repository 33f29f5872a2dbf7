# An open span's end showed as its column's max

**Found by** the author of [the refusal of such sums](sum-of-lengths-sees-max.md), as its limit.

**How it showed.** With ends of 9999-12-31 and a `max` of 2039-12-31, a key, a median and `MAX` of the end all gave 2039-12-31.

**Cause.** A load stores every later end as `max`, so no query can tell the two apart.

**Options.**

| Option | Outcome |
|---|---|
| Refuse every key and percentile that grows with an end | Built, and undone. It refused two of the sample questions, both histograms of lengths, on a table with no open span. |
| Refuse only if the table has such an end | Not built. One patient's row would decide a free refusal. |
| Show `max` as 9999-12-31 | Not built. It is wrong for spans that do end on `max`, as when that is a plan's last day. |
| Store a further code for "later" | Not built. It mends no stored row, nor 2099-12-31. A resent span would differ from its stored copy, and a percentile's bins would cover 8,000 years. |
| Refuse what shows the end itself | Chosen |

**Fix.** Sampler 4 refuses a key, percentile, `MIN` or `MAX` that is a function of an uncapped end alone, by the analysis that sums use. A function with the same value at both dates, as the month may have, is let through.

**Cost.** A table whose spans have all ended also needs `LEAST`, or a bound in `WHERE`.

**Lengths** as keys and in percentiles were at first let through, and stayed wrong. They are now refused too, as in the first option: a free refusal with a remedy is better than a paid answer that may be wrong. The two sample questions are asked with `LEAST`.

**Test.** `TestWhatAnOpenEndWouldDecideIsRefused`. `TestRandomQueriesOfMembersAgreeWithPostgreSQL` failed on seeds that drew such a refusal. It now takes the refusal's advice, and compares that answer.

**A tester of this fix** found two sound keys that it refused: the month of a patient's last end, and a year that `HAVING` bounds. A year and month of one `COALESCE` also passed for a length. All three are mended, in the same test.
