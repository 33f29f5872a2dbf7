# A word for a date was called a second header

Found by the tester of loading. `K3X9AB2Q,unknown` stopped a load, and no flag let it in.

**Cause.** Any row without two adjacent digits in its ID or date was a header.

**Fix.** Both must be words, with letters and at most one digit. Unless one of them names a patient or a day, a row with readable values is dirt, and `--allow-bad-values` lets in the rest. `TestAWordForADateIsNoHeader` shows it.

**Cost.** With that flag, a second header with no familiar name is dropped as a row without a date.
