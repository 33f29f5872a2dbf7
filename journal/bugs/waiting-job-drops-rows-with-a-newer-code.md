# A job that waited across an update paid, and left out rows

**Found by** a tester of the default settings.

**How it showed.** While `kind <> 'emergency'` waited, a steward added the code `dental` and appended 400 such rows. The job paid and counted 100 for 500, with a note.

**Cause.** A job keeps the schema of its submission, and to that schema a newer code passes no test.

**Fix.** Before a home tries a waiting job, it asks whether the job's days were loaded after an update that added values. If so the job is planned again, off Raft's loop.
It is cancelled unless it reads none of those columns, or is a plain scan whose `WHERE` rules the new values out. A load that comes during the try ends that try, and the log
refuses a charge whose pin is not the newest. A new job that meets such a load is turned away as stale. The decision rests on the catalog alone, and never on whether a row has the value.

Giving the job the newer schema was the alternative. Its groups and its price could change after it had been accepted.

**Cost.** Such a job is cancelled even if no row has the new value. It pays nothing, and must be sent again under a new ID.

**Tests.** `TestAWaitingJobIsNotChargedForALoadOfValuesThatItLacks` and `TestADatasetGrowsUnderOneBudget`, which used to expect the short count.
