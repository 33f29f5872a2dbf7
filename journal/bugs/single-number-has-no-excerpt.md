# A single count paid again under another name

**Found by** a tester of free answers.

**How it showed.** `COUNT(*)`, `COUNT(*) AS n` and `COUNT(*) / 7` each paid, though the manual calls the last two excerpts.

**Cause.** An answer was filed as whole only if it had several numbers.

**Fix.** That condition is gone. [The argument for excerpts](../excerpts.md#privacy) does not rest on it. Single numbers that were paid for before stay unfiled, and can only be repeated free.

A second tester then found that such a number, if under 1% too noisy, hid a better whole answer, so that a free job paid. A job or quote whose first answer will not do now searches again without that slack.
`TestANearlyAccurateAnswerHidesNoBetterWhole` shows it. A waiting job gets no second search, so a single number also seeks the grouped answer first (`TestASingleNumberSeeksTheGroupedAnswerFirst`).
For a waiting job of several numbers the bug is **still open,** and no fix was tried.

**Cost.** A home files each such answer under one more fingerprint. That was not measured.

**Test.** `TestASingleNumberHasExcerpts`. Two tests had counted on such a job paying: `TestAnOfferSuitsItsQuery` now spends with another query, and one job of `TestARetryIsFoundThoughALookupHasMovedItsDays` has reuse off.
