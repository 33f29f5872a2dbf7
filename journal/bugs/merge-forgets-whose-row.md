# A merge forgot which ID a row came under

Found by a tester of loads. After a merge, a `--correct` with the old ID's row of a table of patients overwrote the kept ID's, and an `--append` stopped.
A `--delete` of the old ID exited with 0 and removed nothing. It was already known that a keyed row which came again under the other ID, on another day, counted twice.

**Cause.** A row of a table of patients took the kept ID as its key. The search for a row under the other ID's key covered only the load's days.

**Fix.** [The key names the ID](../one-history.md#which-id-a-row-came-under), and the search covers the table.
`TestATableOfPatientsRemembersWhichIDARowCameUnder` and `TestARowUnderTheOtherIDsKeyIsFoundOnAnyDay` show it.
A tester of that fix found that 1→2 after 2→3 let the retired record 1 win, so that corrections of 2 were left out. Such an ID now ranks lowest, and the first test has those orders.

**Cost.** If a table's key has the patient's ID and not the day, a load with a merged person's row reads the patients of all of that table's segments.
IDs that release 0.6.0 merged behave as before in a table of patients.
