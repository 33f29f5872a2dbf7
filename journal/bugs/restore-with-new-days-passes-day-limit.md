# Restoring one lost day let new days pass the limit

Found by a trial of the fixes to loading. With ten days lost, a feed that replaced the last and added three gave patients a second burst, with exit 0.

**Cause.** [The fix for a false refusal](restore-with-new-day-refused.md) excused every lost day if any day of the load was lost.

**Fix.** A lost day after the load is excused only if all of the load's days are lost. `TestOnlyARestoringLoadGoesOnWithoutALostDay` shows it.

**Cost.** Scattered lost days are restored in one load over all of them, or one run of days at a time.
