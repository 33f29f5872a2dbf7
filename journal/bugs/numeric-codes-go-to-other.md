# Codes that had been through a number went to `other`

Found by a trial of answers, clients and files. With `other` in the schema, ZIP `02155` saved as `2155` loaded with exit 0 and counted 0.

**Cause.** `other` took every undeclared text, even one that was a declared value's number.

**Fix.** Such a text stops the load. Taking it for the declared value was set aside, as `250.0` and `250.00` are both codes of ICD-9.
`TestACodeThatWasStoredAsANumberDoesNotGoToOther` shows it.

**Cost.** A file in which it really is another code needs `--allow-bad-values`.
