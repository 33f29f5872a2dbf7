# A folder passed over a table's second file

**Found by** a tester of folder loads, in 0.6.0.

**How it showed.** A folder had `visits.csv` and `visits_2.csv`. The day was created with half of its rows, and the command exited with 0.

**Cause.** Numbered parts were looked for only if no file had the table's bare name. Any other name, such as `visits-late.csv` or a misspelt one, was never suspected.

**Fix.** Names can't cover that, so the command opens each file and subfolder that it would not read, and stops if one has every column that some table needs. It also stops at a numbered part, and at `visits.zip` or `visits.xlsx` if the table has no other file.
Notes, lookups and the tables of a database that the schema leaves out are still ignored, if they lack those columns.

**Cost.** One header is read for each table and unread file. Some that have the columns are no parts, and must be moved away.

**That stopped Synthea's export,** as a tester of the fix found: its `allergies.csv` has the columns of `conditions.csv`. A file is now passed over if the table has a file of its own,
and the other's name lacks the table's, its header differs, and most of its rows have undeclared codes. Name and header alone would pass over a second hospital's `north.csv`.
With the codes, no load would have taken the file. It costs one reading of each such file. A table with no category, or only with `other`, still stops.

**Test.** `TestAFolderPassesOverNoFileOfATable`, `TestAFileIsAnotherTablesOnlyByItsNameItsHeaderAndItsCodes` and `test/known/mended/synthea-folder-no-longer-loads.py`.
