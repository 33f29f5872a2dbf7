# A number under `missing` was loaded as a value in another spelling

**Found by** a trial of the clients, before 0.3.0 was released. With `missing: [99.9]`, `99,9` and `99.90` made a mean of 37 read 68.

**Cause.** The list was compared as text.

**Fix.** In a column of numbers it is also compared as numbers, to four more places than the column keeps, so that a real 99.8 is not taken
for it.

**Test.** `TestAListedNumberMatchesInAnySpelling`.
