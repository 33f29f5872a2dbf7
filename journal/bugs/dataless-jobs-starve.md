# Jobs whose data was out of reach kept a job that fitted waiting

**Found by:** a trial of the core.

**How it showed:** With the holders of some old days down, twenty wide jobs took turns at being granted and finding no data, and a job on the newest
week waited for over five minutes.

**Cause:** A job was left out of passes for only 5 seconds after it had been tried, and a pass tries only as many as fit.

**Fix:** The walk round the queue notes which jobs have no data within reach, and passes leave those out for as long as that lasts.

**Test:** `TestJobsWithoutDataKeepNobodyWaiting`.
