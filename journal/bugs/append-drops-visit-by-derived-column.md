# An append skipped further visits as repeats

Found by a trial of the fixes to loading. Sixty visits that differed from stored ones only in a result's date were not stored.

**Cause.** The fix for [a changed patient file](same-visits-newer-patients-double.md) left out of the comparison every column with any source in that file, even one whose other source is the visit's.

**Fix.** A column is left out only if it has nothing from the visit but its day. `TestAVisitsOwnDateTellsItApartBesideAPatientsDate` shows it, and so does the trial's script on a cluster.

**Cost.** For such a column [the older bug](overlap-after-corrected-patient-date.md) is back.
