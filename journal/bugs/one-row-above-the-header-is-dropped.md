# One row above the header was dropped with no word

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** A file began with one row of another export, which had a further column in front. The load left it out, and its report said nothing.

**Cause.** A line above the header was read only by the header's positions, unless [there were two](rows-of-other-width-above-header-dropped.md).

**Fix.** A line stops the load if its fields, in any order, have an ID like those below the header, a day that is being loaded, and either a fitting field for each column, or nothing but values. That holds for tables of patients and patient files too, which have no day. The report lists every other line above the header, so none goes in silence.

**What stays open.** `Rows,17,2026-12-01` is an ordinary title. It is also patient 17's visit, in an export that lacks a column and has another. It is skipped and reported, since to stop there would refuse ordinary files.

**Cost.** In a table that has no column but the ID and one date, such a title stops the load if its number is about as long as an ID. So does a title of just a date and such a number, in any table. It then needs `--allow-bad-values`.

**Test.** `TestOneRowAboveTheHeaderIsToldFromATitle`.
