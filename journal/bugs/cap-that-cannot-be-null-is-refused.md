# A cap by a date that WHERE keeps from being NULL was refused

**Found by** a tester of the refusals about open spans.

**How it showed.** `AVG(LEAST(end_date, death_date) - start_date)` was refused under `WHERE death_date IS NOT NULL`, though 0.4.0 answered it rightly.

**Cause.** `LEAST` passes over a NULL, so a date that can be NULL caps nothing. The check went by the schema alone.

**Fix.** A column counts as having a value if a condition drops its NULLs before any window, group or outer join sees those rows. Only refusals change, and no answer's bytes.

**Limit.** The same condition in `FILTER` or `CASE` is not seen.

**Test.** `TestWhatAnOpenEndWouldDecideIsRefused`.
