# An export with fewer columns was taken for titles

Found by a trial of answers, clients and files. Of two joined exports, the first was dropped with exit 0 if it was short and lacked a column.

**Cause.** The row with the most wanted names was the header, and only rows of its width were looked at above it.

**Fix.** An earlier row with wanted names is the header if a row of its width and without names follows it, so the load stops at the missing column.
`TestAnExportWithFewerColumnsIsNoTitle` shows it. Rows of another width with no header at all still pass for titles.
