# A word for a date was called a second header

Found by a trial of loading. `K3X9AB2Q,unknown` stopped a load, and no flag let it in.

**Cause.** Any row without two adjacent digits in its ID or date was a header.

**Fix.** Both must be words, with letters and at most one digit. Unless one of them names a patient or a day, a row whose other fields are readable or empty is dirt. `TestAWordForADateIsNoHeader` shows it.

**Cost.** A dirty row with two such words and an unreadable value still stops the load. Letting it in by a flag [caused a bug](allow-bad-values-passes-second-header.md).
