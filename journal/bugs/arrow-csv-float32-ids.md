# IDs from a 32-bit float were not refused without their `.0`

**Found by** a trial of loading. Arrow writes such an ID in CSV as `410052300`, and 2,000 people loaded as 64. The same column with `.0` was refused.

**Cause.** A float's shortest spelling counted only with a fraction, so that IDs which go up in thousands would load.

**Fix.** The fraction no longer matters. An ID is no evidence if it ends in more zeros than the float's rounding explains.

**Weighed.** Dropping the condition alone is shorter, and would have refused every file whose IDs go up in hundreds or thousands.

**Cost.** Sound IDs whose step is just under a float's, such as eleven digits in thousands, can't be told from rounded ones, and may need `--exact-ids`.

**Test.** `TestRoundedIDsAreToldFromSoundOnes`, and the trial's files on a cluster.
