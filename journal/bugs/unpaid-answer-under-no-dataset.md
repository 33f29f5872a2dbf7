# The audit passed an unpaid answer under a misspelt dataset

**Found by:** a trial of the operator's tools.

**How it showed:** A receipt that named `vislts` was counted among other datasets, where no audit would ever check it.

**Cause:** Both verifiers skipped any other name.

**Fix:** They reject a receipt of a dataset that the export's catalog never created.

**Test:** `TestAnAnswerAboutADatasetThatWasNeverCreatedIsRejected`, with both verifiers.
