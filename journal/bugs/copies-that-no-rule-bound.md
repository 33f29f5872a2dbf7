# Two kinds of copy of a hidden column were open

Scripts: `age-shows-a-hidden-birth-date-of-the-patients-table`, `copy-of-a-copy-exposes-a-hidden-column`.

**Found by** a tester of the fixes to PostgreSQL's door and to access.

**How it showed.** An age from the patient file showed a date of birth that was hidden in the table of patients. A third column showed a hidden value after the second had followed a renamed header.

**Cause.** The patient file was never compared with a table of patients, and only columns with a rule of their own had copies.

**Fix.** Both now count as [copies](../access.md#copies-of-a-column).

**Test.** `TestARuleOfThePatientsTableBindsWhatIsReadFromThePatientFile`, `TestARuleFollowsACopyThroughANewHeader`.
