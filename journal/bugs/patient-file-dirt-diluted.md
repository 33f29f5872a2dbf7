# A large patient file hid its visitors' bad values

Found by a trial of loading. With 20,000 patients, all 100 visits got NULL ages or a clamped -9, with exit 0.

**Cause.** The rule for bad values saw only the patient file's rows.

**Fix.** Each patient keeps two bits a field for its problem, and the same rule is applied to the visits that get them. `TestAPatientsBadValuesCountForEachVisit` shows it.

**Cost.** A word a patient for each 16 fields. A night on which no visitor has a value needs `--allow-bad-values`, as for any other column.
