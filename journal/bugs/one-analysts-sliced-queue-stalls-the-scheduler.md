# One analyst's sliced queue made a pass take minutes

**Found by** a tester of the scheduler under load.

**How it shows.** With 20,000 jobs of 64 codes waiting, another analyst's job ran about three minutes after its day was unlocked.

**Cause.** A pass was bounded by its number of grants, and charging a slice to the scratch book takes time for each of its ranges.

**Fix.** A pass also ends at 16,384 ranges. One that ends at either bound asks for the next at once.

**Test.** `TestAPassLeavesManySlicedJobsToTheNext`
