# A trial of access rules, sign-on and the PostgreSQL door

## What broke

With `sex` hidden, this gave a denied analyst the counts by sex on a running cluster:

    WITH a AS (SELECT * FROM visits) (WITH b(p, d, f, r, s) AS (SELECT * FROM a) SELECT s, COUNT(*) FROM b GROUP BY s)

The check walked the inner `WITH` before the outer one, so it took `a` to have no hidden column. [A comparison of bound trees](access.md#the-check) has replaced the walk.
