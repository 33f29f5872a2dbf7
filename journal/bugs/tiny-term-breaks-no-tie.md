# A term under a billionth broke no tie

**Found by** a tester of [the refusal of lost digits](cohort-rounds-small-floats-to-zero.md).

**How it showed.** In a cohort, `dose + EXP(-weeks) > 1` was false for a dose of 1 after 22 weeks.

**Cause.** A function's result keeps nine places, so the term was 0.

**An option that lost.** Rounding a tiny result up to one unit needs no refusal. But a float in PostgreSQL drops a term that is under 10⁻¹⁶ of the other, so after 37 weeks that would be wrong the other way.

**Fix.** `lower/vanished.go` follows the sign of such terms, and the round values that the rest can have. If a sum of an exact term and a function of one column is compared with a constant, its tie is looked up in a table of that column, which follows the float's own rounding. Any other test, order, `FLOOR` or `ROUND` that the term could decide is refused. One that it can't decide, such as `>= 1` or `> 1.5`, runs as before and keeps its fingerprint.

**Tried and undone.** A tester found `AVG(1 / (1 + EXP(8 - 0.3 * age))) >= 0.8` refused, though it is round only at 1. Letting such means through gave 65 patients for PostgreSQL's 63 with `EXP(8.5 - x)`, since two results that lie either side of a half add up to 1. So it stays refused.

**Limit.** Results whose digits never end are taken not to add up to a round number. So `LOG(a) + LOG(b) + EXP(-weeks) > 1` still misses the tiny term for 2 and 5.

**Test.** `TestATinyTermBreaksATieOrIsRefused`.
