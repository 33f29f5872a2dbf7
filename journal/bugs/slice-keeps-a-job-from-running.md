# A slice kept a job from running

**How it showed.** A cohort over ten years was refused as too slow, because its slice's own test added to its time. Another job took 67% of a cap on the base, and 251% on its slice. With reuse off, a count of patients paid the
slice's higher price, and was then charged on the base.

**Cause.** The planner chose a slice by what it saves others, and had no way back to the plan without one.

**Fix.** The planner drops a slice that gets its query refused, or takes it past a day's cap. A dataset with no counters gets no slice. If a slice raises the price and the job would not run now, the node asks the ledger about
the plan with no slice, and sends that if it runs sooner. That costs one read for each job with a dearer slice, and two if it does not fit.

**Not chosen.** A fixed bound, such as a quarter of the cap, needs no read. But an analyst's limit or a nearly spent day can be lower than any bound.

**Tests.** `TestASliceGetsNoQueryRefused` and `TestASliceNeverKeepsAJobFromRunning`.
