# A reload was refused if none of its patients had died

Found by a trial of the fixes to loading. It said that the date of death had no value, though the patient file had some.

**Cause.** The fix for [diluted dirt](patient-file-dirt-diluted.md) counted empty values by visit, also in a nullable column.

**Fix.** Those are not counted by visit. `TestVisitsMayAllLackANullableValueOfThePatientFile` shows it, and so does the trial's script on a cluster.

**Cost.** None.
