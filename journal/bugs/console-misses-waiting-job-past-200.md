# A waiting job behind 200 newer ones was paid for twice

**Found by** a trial of the console's fixes.

**Cause.** The form read one page of the list of jobs, and took it for the whole.

**Fix.** It reads every page, for up to 3 seconds at a price and 8 at Run. If the price runs out of time it says so.

**Cost.** An analyst with very many jobs waits that long, and a job beyond what can be read in that time is still missed.

**Test.** `TestOutages/finds-a-waiting-job-on-a-later-page`.
