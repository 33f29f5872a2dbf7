# A cheap answer from an outage hid a dear one for good

**Found by:** a trial of the core.

**How it showed:** While an answer's keepers were down, a cheap job rightly paid. Afterwards the dear question was charged again.

**Cause:** A release that replaced an unreadable one put all earlier ones out of the choice.

**Fix:** The choice is made only among the releases that are accurate enough for the job.

**Test:** `TestAWorseAnswerFromAnOutageHidesNoBetterOne`.
