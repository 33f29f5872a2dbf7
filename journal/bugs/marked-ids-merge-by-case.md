# IDs with punctuation merged by case

Found by a trial of the fixes to loading. `usr_auQz` and `usr_AUQz` in one file became one patient.

**Cause.** Only IDs without punctuation were searched for twins.

**Fix.** All IDs of mixed case are, unless they end in a long hash. `TestIDsOfMixedCaseAreOnePatientUnlessAFileHasBoth` shows it.

**Cost.** Reading such a file takes a lock for each batch and a map entry for each patient. Not measured.
