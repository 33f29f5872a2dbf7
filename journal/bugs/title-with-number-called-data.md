# A title with a year and a total is called a row of data

Found by a trial of answers and loading. `Visits in November 2026,,Rows:,30` above the header stops the load, and no flag helps. 0.2.0 loaded it. Nothing is stored wrongly.

**Cause.** A row above the header is a record if its ID has a digit and any one of its fields can be read.

**Tried.** Asking for a readable day loaded two of the trial's three titles. But it dropped a real row with the day `Nov 1st` as a title, with exit 0 and no word, so it was not kept.
The third title, with a date under the day's header, cannot be told from a record.

**Since then.** [Fixed in 0.4.0](../one-form-of-id.md).
