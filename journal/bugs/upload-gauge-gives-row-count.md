# A metric gave an uploaded day's exact row count

Found by a trial of the privacy guarantee. `result_bytes` read twice the upload's length.

**Fix.** Uploads take their memory from pools of their own, which no metric shows. Rounding was set aside, since one patient can cross any step. `TestAnUploadShowsInNoMetric` shows it.
An upload now also reserves what rebuilding a stored day takes, which nothing did (found by reading).

**Cost.** Two more pools, of each of which one steward can hold a sixteenth of the node's memory.
