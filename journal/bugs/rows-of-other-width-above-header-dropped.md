# Rows of another width above the header were taken for titles

Found by a trial of loads. Of two joined exports, the first had 90 rows and one more column. The load exited 0 with the second's rows alone.

**Cause.** A row above the header was read by the header's positions, which needs the header's width.

**Fix.** Two rows of one width, with any delimiter, stop the load if each has a date, and a digit in a field that is no date. `TestRowsOfAnyWidthAboveTheHeaderAreNoTitles` shows it.

**Limits.** A single such row needed [another rule](one-row-above-the-header-is-dropped.md). The patient file need have no date, so the rule is not for it:
the report counts the visits of patients that it lacks.

**Cost.** Two titles of that form [need a flag](dated-titles-stop-load.md).
