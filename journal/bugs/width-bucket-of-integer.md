# `WIDTH_BUCKET` of an integer differed from PostgreSQL's, unlisted

Found by a trial of the clients, and shown by the trial of the fixes to queries. `WIDTH_BUCKET(58, 0, 100, 50)` is 30 here, and 29 there.

**Cause.** PostgreSQL takes integers for floats, and 58 / 100 × 50 rounds to just under 29. Ration's bucket is the right one.

**Decision.** The code is unchanged, since copying that rounding would put a boundary value in the wrong bucket. The manual lists the difference. There is no test of its own.
