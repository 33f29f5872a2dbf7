# A score was split through an integer division

**Found by** a tester of the queries' fixes. No release has it.

**How it showed.** With `log_odds => -1 + 2 * (age / 65)`, the true score, a drug that did nothing had a ratio of 1.44 [1.41, 1.47].

**Cause.** [Taking a score's terms](effect-trusts-a-given-score.md) treated every division by a constant as a weight, so `age` was fitted as a line. A cast to `numeric(3, 0)` was dropped in the same way.

**Fix.** A division is a weight only if its result is no integer, and a cast is passed only if it has no precision. Casts to integers, `ROUND`, `%`, `COALESCE` and `NULLIF` were already terms of their own.

**Test.** `TestAScoreIsSplitOnlyWhereItIsLinear` in `internal/query`. Four of its eight spellings of the band read 1.7.
