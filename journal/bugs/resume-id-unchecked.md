# `--resume` trusted a mistyped ID

Found by a trial of the fixes to loading. It appended the rows again, passed over another patient file, and reported dropped rows as kept.

**Cause.** The ID's mark covered only the file, the days and the way of appending. The report was made before the limits were applied.

**Fix.** The mark also covers the ticket, the patient file and the flags for reading. A resumed load counts no rows. `TestALoadWhoseOutcomeIsUnknownCanBeResumed` shows it, and the trial's script the patient file.
