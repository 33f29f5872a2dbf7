# A quoted pattern of SUBSTRING was read as a position

**Found by** a trial of leads in the tools. `SUBSTRING(dx FROM '11') IS NOT NULL` counted 300 rows for PostgreSQL's 100.

**Cause.** Quoted text was made an integer. PostgreSQL does that for `substr`, but takes it for a regular expression in `substring`.

**Fix.** That form, and the one with two quoted arguments, are refused free of charge.

**Test.** `TestRefusalsPointAtThePlaceAndSayWhatToDo`.

**Cost.** See [revised plans](../revised-plans.md).
