# A job that was quoted free paid on another node

**Found by** a tester's random driver, once in 1,171 jobs, and by `TestAQuoteIsFreeOnlyIfItsLargeAnswerIs`, which failed now and then.

**How it showed.** Just after a purchase, one node quoted a job free. Another charged it, or said that days lacked the shared table.

**Cause.** A node let a job pay on a list of purchases that was up to 100 ms old. It also overlooked a list that another request had renewed meanwhile.

**Fix.** Before a job goes on to pay, the node lists again those of its days that have an unfilled order which fits it, unless a listing has begun since the job came. It matches again if it then knows of more purchases.

**Cost.** Such a job waits for one read for each run of those days, which jobs share. That was not measured. A shared table that does not fit a count, and only sharpens it, can still be 100 ms late.

**Test.** `TestAJobThatOneNodeQuotesFreeIsFreeOnEvery`.
