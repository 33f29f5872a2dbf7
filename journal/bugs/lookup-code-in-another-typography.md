# A lookup's code in another typography joined nothing

**Found by** a tester of the refusal of joins with `9201.0`.

**How it showed.** Both files had `Crohn’s`, a decomposed accent or `1e+05`, and the join lost those visits. So it did for `9201.0` beside one code that was no float.

**Cause.** A load respells a value, and a lookup keeps its text. The planner's check knew only case, and columns in which every code was a float.

**Fix.** One check compares both sides by the key that loading uses, which has moved to `schema`. Numbers are not respelt beside codes such as `250.1`. Respelling the lookup would be wrong for its other uses, since it belongs to no one category.

**Limit.** A spelling that only a column's `map` names is not checked.

**Test.** `TestAJoinWithAnySpellingThatLoadingChangesIsRefused`.

**A tester of that** found that a lookup's code `3E2` was refused beside a declared `300`, and that one `.` or `1.5` in a lookup turned the check of `9201.0` off. Now an exponent counts only as R or Java writes it, and `250.0` is a code of its own only beside `250.1`, or among a majority of such codes (`TestAJoinWithAnySpellingThatLoadingChangesIsRefused`).
