# A note that lists the columns was taken for the header

**Found by** reading the code, as a lead. In a file with tabs, a note such as `check,id,date,x` in the last row became the header,
and the rows above it were dropped as titles.

**Cause.** Of the rows with the most wanted names, the first delimiter that was tried won, and not the first row.

**Fix.** The earliest row with two wanted names decides the delimiter, so no later row has a say, even if the true header lacks a column.

**Test.** `TestNoNoteIsTakenForTheHeader`. **Cost.** A title that lists the columns with another delimiter than the header's stops the load.
