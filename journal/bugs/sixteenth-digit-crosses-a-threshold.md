# A value of 16 digits crossed its threshold

**Found by** a tester of OMOP loads.

**How it showed.** 7.000000000000001 was stored as 7, so it failed `value_as_number > 7`.

**Cause.** Digits after the fifteenth were taken for noise, so that 5.0999999999999996 would be 5.1.

**Fix.** Digits that spell a float with more than it needs become its shortest spelling. All others count.

**Cost.** Rows that are stored keep their values until they are loaded again.

**Test.** `TestALiteralNumberStaysOnItsSideOfEveryThreshold`, which had demanded that 0.30000000000000004 be 0.3.
