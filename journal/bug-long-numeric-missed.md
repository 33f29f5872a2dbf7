# Long numerics still cross a boundary in some forms (open)

**Found by** the tester of the planner's fixes, beyond [the first fix](bug-long-numeric-becomes-float.md). With T for 0.33333333333333333333, each of these leaves out rows that PostgreSQL counts, and is charged.

| Form | Cause, by reading |
|---|---|
| `GROUP BY age * T HAVING age * T < 1` | The key's stand-in holds the rounded value, and not its expression. |
| `HAVING` over 40,000 groups | The check accepts when its steps run out. |
| `POWER(age * T, 2) < 1` | A power is not worked out again. |
| `GREATEST(1 + 1e-20 * (1 - ABS(age - 3)), 1) > 1` | Only the ends of a run of codes are checked. |
| Any form, in a job that waited through the upgrade | A stored job skips the check, so it gets no note either. |

**Not fixed,** and no fix was tried. Refusing whatever cannot be checked would close the first four.

**Test.** `test/known/cases/long-numeric-missed.py`, which is expected to fail.
