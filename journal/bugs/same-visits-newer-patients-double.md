# A changed patient record doubled appended visits

Found by a trial of loading. A file of 1,000 visits, appended twice with `--repeats skip`, counted 1,030 after 30 patients moved.

**Cause.** Rows were compared in the patient file's columns too.

**Fix.** A merge leaves out the columns that have nothing from the visit but its day. The stored row stays as it is. `TestAVisitIsTheSameWhateverThePatientFileSays` shows it.

**Cost.** None. [One form of it is open](overlap-after-corrected-patient-date.md).
