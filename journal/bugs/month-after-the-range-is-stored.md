# Months after `--to` were stored, and then counted twice

**Found by** a tester of loads.

**How it showed.** A file through March also had April's provisional rows. April's own file was appended, and each member counted twice in it.

**Cause.** A month was selected by its year alone.

**Fix.** It is skipped if it begins after `--to`, as an event is. A span with an end of its own is still stored for the whole year, since a feed of changes sends it only once.

**Cost.** A script that relied on the old way must give a later `--to`. Its report counts those rows as on other days.

**Test.** `TestAMonthAfterTheRangeIsSkipped`.
