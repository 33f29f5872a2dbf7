# A changed patient record doubled appended visits

Found by the tester of loading. A file of 1,000 visits, appended twice with `--repeats skip`, counted 1,030 after 30 patients moved.

**Cause.** Rows were compared in the patient file's columns too.

**Fix.** A merge compares only the columns that don't use that file. The stored row stays as it is. `TestAVisitIsTheSameWhateverThePatientFileSays` shows it.

**Cost.** Two visits of a day that differ only in a column derived with a patient's date count as repeats.
