# Some codes for no value were clamped without a stop

**Found by** a trial of the clients, before 0.3.0 was released. `-999` in a column that may be negative, `999,9`, `999.90` and a stay
that ended on 1900-01-01 each moved a mean far, with exit 0.

**Cause.** Nines were looked for in the text, and only above the maximum. Derived columns were not checked.

**Fix.** The number is checked, on either side. A derived value out of bounds counts if it is negative, or comes from a date up to
1900-01-01 or in 9999.

**Test.** `TestCodesForNoValueStopTheLoadInAnySpelling`.
