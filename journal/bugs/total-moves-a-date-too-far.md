# A wrong answer of 0.5.0 was reused if a total moved its date

**Found by** the author of [an earlier fix](extreme-values-of-sampler-4.md), who left it.

**How it showed.** By the code, a key plus a total of over 700,000 days could have been NULL, and that answer stayed free.

**Cause.** A total has no known reach, so nothing marked the query.

**Fix.** Any date that an aggregate moves marks it, in one `SELECT` or in an outer query.

**Test.** `TestNoAnswerOfSampler4IsReusedIfATotalMovedItsDate`.
