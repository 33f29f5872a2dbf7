# Visits that end at midnight UTC can stop a load

Found by the last retester of loading. Five of 105 real times ended at 19:00 in New York, and were all that the file had of the next date in UTC.

**Cause.** [A fix](second-dates-midnights-diluted.md) judges a second date column date by date, with no exception for a date of which the file has only the first hours.

**Not fixed,** and no fix was tried. That fix stays, since it ended a silent misreading, and this is a refusal whose message names the flag that loads the file rightly.

**Since then.** [Fixed in 0.4.0](../midnights.md).
