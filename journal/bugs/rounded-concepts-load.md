# Concept IDs that had been through a float loaded as other concepts

**Found by** a tester of clients and connectors.

**How it showed.** Parquet's FLOAT 40163552 was stored as 40163550, and CSV's `4.01636e+07` as 40163600.

**Cause.** The check for rounded codes ran only on categories.

**Fix.** A concept stops the load if its type can't hold its neighbours, or if its exponent hides digits.

**Test.** `TestAConceptThatMayHaveBeenRoundedStopsTheLoad`.
