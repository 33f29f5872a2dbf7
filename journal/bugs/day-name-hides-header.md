# A header with the day's SQL name was read as the day

Found by a trial of loading. With `day: {column: visit_date, source: discharged}`, `days_between: [visit_date, discharged]` gave stays of 0.

**Cause.** The plan took the SQL name for the day before it had seen the header.

**Fix.** The name is a header first. The day stands in only where the file lacks it, and never if the other date is the day too. Refusing such files was rejected, since OMOP has both `visit_start_date` and `visit_start_datetime`. `TestAHeaderBeatsTheDaysName` shows it.

**Cost.** Where the day stands in, its column is parsed twice.

At first a partition such as `visit_date=2026-12-01` also beat the row's day, which two trials saw. Only a header does now.
