# `--csv` wrote a lone NULL as a blank line

**Found by** a trial of the clients. pandas and R each read 2 rows of 3.

**Cause.** Go's CSV writer never quotes an empty field.

**Fix.** Such a row is written as `""`.

**Test.** `TestCSVLosesNoRowAndNoColumn`.
