# Months after `--to` were stored, and then counted twice

**Found by** a tester of loads.

**How it showed.** A file through March also had April's provisional rows. April's own file was appended, and each member counted twice in it.

**Cause.** A month was selected by its year alone.

**Tried and undone.** Skipping such months, as events are, lost rows. A tester showed that payers send next month's members in advance and only once, and no `--to` can name an empty day after today.

**Fix.** They are still stored, and the manual says so. An append stops if it gives a member another row in a month that none of its source's ranges has reached.

**Cost.** A member's true second row of such a month needs `--repeats keep`. Once a range has reached the month, an appended correction is a further row, as on any day.

**Test.** `TestAMonthThatCameInAdvanceIsKeptAndNotDoubled`.
