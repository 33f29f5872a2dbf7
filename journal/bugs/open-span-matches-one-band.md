# An open span matched only one public row

**Found by** a tester of 0.6.0's SQL.

**How it showed.** With the rows 2027-01-01 and 9999-12-31, `ON end_date >= since` counted open spans for the first alone.

**Cause.** The test that bands don't overlap tried the values up to `max`, and not the 9999-12-31 of an open end.

**Fix.** It tries that too, and the join otherwise stays a join.

**Test.** `TestAnOpenSpanMatchesEveryPublicRowThatItReaches`.
