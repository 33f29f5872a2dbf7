# An append skipped visits that differed only in a header with the day's name

Found by a trial of the mends to loading. The day came from `START`, and a column counted from a patient's date to the file's own `visit_date`.

**Cause.** The merge took that name for the day, though the file's header is now read.

**Fix.** Only the day's header is the day. `TestAVisitsOwnDateTellsItApartBesideAPatientsDate` shows it, and so does the trial's script on a cluster.

**Cost.** A column that names the day in that way is open to [the doubled visit](overlap-after-corrected-patient-date.md), which loses nothing.
