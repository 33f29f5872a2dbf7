# Keys of `map`, and long codes, still went to `other` after a spreadsheet

Found by a trial of loads, in [an earlier fix](numeric-codes-go-to-other.md). A mapped `01` saved as `1`, and a SNOMED code saved as `1.551E+12`, loaded with exit 0 and counted 0.

**Cause.** The check knew only a category's `values`, and only the shortest plain spelling of a number.

**Fix.** It covers every text that the schema names and sends elsewhere than to `other`, and every spelling that has no padding zero. A rounded number matches each code that rounds to it.
`TestNoTextThatTheSchemaNamesGoesToOtherAsANumber` shows it.

**Cost.** An undeclared `250.00` beside a declared `250.0` now needs `--allow-bad-values` too.
