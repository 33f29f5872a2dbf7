# `dataset draft` took a record for the header

**Found by** a trial of the clients, before 0.3.0 was released. A row with no date and the note "patient left" put a name and a diagnosis
into the draft of a public schema.

**Cause.** The last row that could be a header won, since titles come first.

**Fix.** A row is no header if one above it has its width and is a dated record, or names both the patient and the day where it does not.

**Test.** `TestATitleIsNotTakenForAHeader` and `TestARecordIsNotTakenForAHeader`.
