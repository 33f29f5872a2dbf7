# The days that a refusal offered did not run

**Found by:** a trial of the ledger and scheduler.

**How it showed:** A three-year job was offered the same range a day earlier, and that job waited.

**Cause:** The offer joined days that each fitted alone. But a claim's appetite grows with its days.

**Fix:** A range is offered only if the claim fits on all of it together.

**Test:** `TestDaysThatFitSinglyAreOfferedOnlyIfTheyFitTogether`.
