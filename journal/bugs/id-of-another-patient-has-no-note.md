# An ID of another patient's visit had no note

**Found by** a tester of the clients.

**How it showed.** Newborns' lab results were filed under their mothers' visits. `labs JOIN visits USING (visit_id)` counted 100 where PostgreSQL counts 200, with no note.

**Cause.** The planner left the note off any ID with the name of some table's key. But only that table's column is a key, and a load compares no other table's with it.

**Fix.** Only a table's own key goes without the note. The number is as it was, so older answers are still reused.

**Why the number stays.** To match such rows is to join two patients. One mother's rows would then decide whether any number of others count, which no price covers, and they lie in other buckets.
A refusal that went by the rows would show one patient's. One that did not would take every join by a visit's ID. A load could stop at many such rows, as it does within a file, if it compared the samples of a folder's tables.
That was not built, and would miss a visit of an earlier night.

**Tests.** `TestAnIDThatIsAnotherTablesKeyHasTheNoteToo` in `internal/query`, and `test/known/cases/id-of-another-patient-does-not-join.py` for the number.
