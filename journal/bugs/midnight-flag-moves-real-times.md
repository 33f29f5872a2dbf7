# `--midnight date` moved real times too

**Found by** a trial of the clients, before 0.3.0 was released. The flag was demanded for birth dates, and then put every visit at 19:00
in New York on the next day.

**Cause.** The need for the flag was judged for each column, and the flag applied to all.

**Fix.** With `date`, a midnight in a column of real times stops the load. Reading such a file right would take a second pass, or a flag for
each column.

**Test.** `TestMidnightsAreDatesOnlyInAColumnOfThem`. **Cost.** Such a file must be exported with plain dates.
