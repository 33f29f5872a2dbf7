# A merge left the old ID's days behind

Found by testers of privacy and of loads. A renumbered patient got back the days whose rows had been replaced, and lost 1.31 caps.
A renumbering of 50 patients at their limit also dropped a visit of about half of them.

**Cause.** A merge moved only stored rows, and judged their days afresh, under the kept ID's delay in earning days.

**Fix.** It [carries the whole record of days](../one-history.md#kept-days). `TestARenumberedPatientKeepsEveryRowAndGetsNoDayBack` and the bucket's twin show it.

**Cost.** A merge's parcel has 8 more bytes for each of an old ID's days. Merges are refused during a rolling upgrade.
A merge of release 0.6.0 gets its days when its pair is sent again, as `test/known/mended/repeated-merge-carries-an-old-ids-days.py` shows. The rows that it dropped must be loaded again.
