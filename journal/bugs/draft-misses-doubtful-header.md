# A header in which two names fit was not known for one

Found by the last retester of loading. `dataset draft` refused plain files, and could take a record for the header. A load could pass over a second header as dirt.

**Cause.** [A fix](draft-protects-visit-number.md) made one function say "none" for "several". Three other callers used it to ask whether any name fits.

**Fix.** Those ask that, as before. **Test.** `TestAHeaderIsKnownThoughSeveralOfItsNamesFit`, and the trial's script. It cost nothing.
