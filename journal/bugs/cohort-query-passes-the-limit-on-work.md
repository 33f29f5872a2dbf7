# A cohort query passed the limit on work many times over

**Found by** a tester of one user's load on others.

**How it shows.** A join of each visit to 2,000 numbers was charged, though it needs many minutes of a core at the nominal size. The limit is one.

**Cause.** Only the final count was weighed, and each SELECT of a query by itself.

**Fix.** The program is also priced for a patient with one row in each table. That counts the rows which it makes of every stored row. The SELECTs' times are added up.

The price for the worst patient lost: it has all pairs of ten years of rows, and would refuse ordinary questions. A quarter of the price, as scans assume for their turns, refused two of the manual's analyses over ten years. So it is an eighth.

**Cost.** A program is checked twice when it is planned. The estimate is rough. It supposes that a filter passes a tenth of the rows, and leaves pairs of one patient's rows to the limit on jitter.

**Test.** `TestACohortThatMakesManyRowsOfEachIsRefusedAsTooSlow`
