# A charged job of several SELECTs got another plan

**Found by** `FuzzPlanner`, once in about a million queries. Sampler 3 has it too.

**How it showed.** The plan of a `UNION` had another hash when it was made again from its charge. A node then refuses to finish the job. That was not run on a cluster.

**Cause.** A charged job plans each part from the days of all parts. From the whole range, a cohort saw that `day < '2026-12-01' OR amount > 30` left its subquery no rows. From the job's days, which begin later, it did not, and so read that table on more days.

**Still open.** A new job could plan such a part again from the job's days, and start over if they differ.

**Test.** `TestKnownAChargedJobFindsOtherDaysForAPart`.
