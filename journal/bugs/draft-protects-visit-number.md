# A draft named the visit's number as the patient

Found by a trial of answers and loading. With the header `PAT_ENC_CSN_ID,PAT_ID`, the draft protected the first, so 62 of one patient's 62 visits were kept where 4 may be. `BIRTH_DATE` was likewise taken for the day.

**Cause.** Any name with `pat_` or `patient_` in it matched the weak pattern, and the first match won.

**Fix.** Where several names match equally well, the draft asks. `TestADraftAsksWhereTheHeaderLeavesADoubt` shows it, and so does the trial's script on a cluster.

**Cost.** More drafts leave a header to be filled in. The first form of the fix also narrowed the pattern, and caused [one bug](draft-protects-amount-paid.md) and [another](draft-misses-doubtful-header.md).
