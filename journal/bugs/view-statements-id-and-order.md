# A view's statement could reuse an ID, or arrive late

**Found by** a tester of the clients.

**How it showed.** Three runs under one `--id` all said "Saved", and the second definition stayed. `DROP VIEW` ran under a paid job's ID. A copy that waited at a paused node replaced a later, confirmed definition.

**Cause.** The catalog's order hashed the ID with the text, the ledger was never asked, and the version that a change had seen was the node's when it woke.

**Fix.** The entry has its ID, and the catalog refuses a second with it. The node asks the ledger for an ID that is not bound to its text. Clients send `seen`. A retry that a later change has undone says so. A job can still take the ID of an earlier statement, which loses nothing.

**Cost.** A statement takes one more round trip, and a look-up in the ledger if its ID is not bound.

**Test.** `TestAnIDNamesOneChangeOfViews`, `TestALateCopyOfAStatementUndoesNoLaterOne` and Python's `test_a_late_copy_of_a_view_statement_undoes_no_later_one`.
