# A load advised a schema that can't be made

Found by a trial of answers, clients and files. At birth dates of 1900-01-01 it said to use `missing`, which a derived column can't have.

**Cause.** The advice was the same for every column.

**Fix.** For dates and derived columns it names no setting. `TestNoSchemaSettingIsAdvisedForDates` shows it.
