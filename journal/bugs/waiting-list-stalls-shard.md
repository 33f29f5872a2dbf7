# A list of waiting jobs held up everybody on the shard

**Found by** a trial of the latest changes, in the list that the console uses to find a job that waits.

**How it showed.** One analyst had 200,000 jobs waiting, and listed those on other days from 24 clients. Another analyst's median job took 4 seconds, against 6 ms.

**Cause.** The list walked the shard's whole queue in the leader's loop, and was bounded only by its matches.

**Fix.** A shard keeps in memory the tickets of each analyst's waiting jobs by their days, so a page looks only at its own jobs. With 100,000 waiting, the other analyst's median is 9 ms under 2,600 lists a second.

**Test.** `TestAListOfWaitingJobsLooksAtNoOthers`.

**Cost.** Eight bytes for each waiting job, and a map entry for each analyst and range. Nothing stored changes.

**Not taken.** Ending a page after a fixed part of the queue: the console would need hundreds of requests to learn that nothing waits.
