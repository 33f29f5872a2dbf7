# A column of `missing` codes wiped the stored values

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** An export had -9 in every row of a column with `missing: [-9]`. It replaced 100 stored values by NULL, with exit 0. Empty fields would have stopped it.

**Cause.** The command looked for a lost column among the problems that it reports. A text that the schema declares is no problem.

**Fix.** The nodes go by the coded rows, in which every NULL is alike. A load stops if a stored value would go from a column that is NULL in all of its 5 or more rows. One broken file in a folder did the same to its days. So a load also stops if a column is NULL throughout one day, and most of that day's stored rows, and at least 5, would lose their value. This replaces [the command's list of empty columns](correction-with-an-empty-column-wipes-it.md).

Counting the codes in the command would also have stopped each overlapping night of a sender that never has that column.

**Cost.** Emptying a column on purpose needs `--allow-bad-values`. At first `--allow-fewer` did too, which a tester found that full exports always give. The guard starts once every node is upgraded. A trial counts the values of each replaced row in all columns, which was not timed. A file that keeps some values on each day is a correction, as before.

**Test.** `TestNoSpellingOfNullWipesAColumn`.
