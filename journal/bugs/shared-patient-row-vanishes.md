# Patients whom two hospitals sent left every join

**Found by** a tester of an exchange's daily use.

**How it showed.** North's new table of patients lacked 400 people who were still in south's. South's visits of those people then had no patient.

**Cause.** South's rows had been dropped for north's.

**Fix.** They are [kept in reserve](../rows-that-go.md#a-patient-whom-two-sources-send), and take over.

**Cost.** The table takes room for every source's rows.

**Test.** `TestATableOfPatientsShowsARowForAsLongAsAnySourceHasOne`.
