# Caps and tests beyond a column's max took open spans for closed ones

**Found by** two testers of the refusals about open spans.

**How it showed.** With ends of 9999-12-31 and a `max` of 2039-12-31, `AVG(LEAST(end_date - start_date, 7300))` gave 5,112. `HAVING SUM(end_date - start_date) > 7300` passed nobody, and nobody was covered in a series' year 2040.

**Cause.** Any `LEAST` counted as a cap. Tests had a check of their own, which tried one point, and only if every column in them was a date.

**Fix.** A drift now carries two ranges: its value on an open span as stored, and as it would be. A cap ends it only if the stored value reaches the cap. A comparison is refused if its other side can lie between the two. That replaces the check of lengths, and goes through `Rules.Mends`, as that one had not. A query whose conditions leave open spans out is no longer refused for such a test.

A tester then found `OVERLAPS` of two spans refused under `COALESCE(end_date, '9999-12-31')`. That constant now counts as an open end, and not as a date that a closed span can have.

**Limits.** Other stored dates are taken to lie on or before the job's last day, or `discharge + 30 <= end_date` would always be refused. A side with no known bound, such as a patient's total, is let through. A patient's mean is taken to be as large as their open span.

**Test.** `TestWhatAnOpenEndWouldDecideIsRefused`.
