# A formula after a semicolon went into a CSV as it was

**Found by** reading the code, as a lead. A spreadsheet that splits lines at semicolons would make a cell of the end of `x;=1+1`.

**Cause.** Only the start of a value was checked.

**Fix.** The apostrophe also goes after a semicolon, a tab or a line break. Quoting the value would not do, as such a spreadsheet sees
quotes only at the start of its own cells.

**Test.** `TestCSVLosesNoRowAndNoColumn`. No spreadsheet was tried.
