# An erasure read the column of another table's header

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** The table of patients had the ID under `Id`, and the visits under `PATIENT`. A list had both, with its own numbers under `Id`. Fifty wrong patients were erased, with exit 0.

**Cause.** The list was read by the first table's header, and only the name in SQL counted as a rival.

**Fix.** Every table's header may name the ID, and a list with two of them is refused. That now holds for each file of a folder, and not only for its first.

A tester of this fix then erased by a list's own `id`, beside `mrn`. So where tables differ, a later table's header, or a bare `id`, must be the list's only column.

**Cost.** Such lists must lose their other columns first.

**Test.** `TestAnErasureKnowsEveryTablesHeader`.
