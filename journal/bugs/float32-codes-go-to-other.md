# Codes in a column of 32-bit floats went to `other`

**Found by** a trial of the fixes to loads. SNOMED codes in Parquet's `FLOAT` loaded with exit 0, and two of three counted 0. So did `1.551e+12` and `1,551,000,119,108` in CSV.

**Cause.** [The check for codes that went through a number](mapped-and-long-codes-go-to-other.md) assumed a double or a spreadsheet, and took R's short form for exact.

**Fix.** If a category with `other` has a code that the column's float type can't hold, any value that long stops the load, as such an ID does. Every number with an exponent may be rounded.

**Tests.** `TestAFloatTooSmallForTheDeclaredCodesStopsTheLoad`, and two more spellings in `TestNoTextThatTheSchemaNamesGoesToOtherAsANumber`.

**Cost.** Long codes that happen to be exact as floats need `--allow-bad-values`.
