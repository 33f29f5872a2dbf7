# Each run of one `--resume` command appended again

Found by a trial of the fixes to loading. If the first commit never arrived and another load came between, 100 rows counted 200 after two runs.

**Cause.** Once the old ticket was refused, the file went in under a new one that had no tie to the ID.

**Fix.** The new ticket names the load that it resumes, and the catalog keeps that. A step of any of them finds the one that was published. They have the same days, so
two at once conflict. The ID's mark also covers the dataset now, so another dataset says that the ID isn't its own. Release 0.2.0 printed no such IDs.

**Tests.** `TestResumingAgainAddsNothingAfterAnotherLoadCameBetween` and `TestAnotherDatasetRefusesALoadsID`. **Cost.** Eight bytes in a ticket and in the catalog's entry.
