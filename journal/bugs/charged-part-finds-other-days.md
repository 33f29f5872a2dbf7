# A charged job of several SELECTs got another plan

**Found by** `FuzzPlanner`, once in about a million queries. Sampler 3 has it too.

**How it showed.** The plan of a `UNION` had another hash when it was made again from its charge. A node then refuses to finish the job. That was not run on a cluster.

**Cause.** A charged job plans each part from the days of all parts. From the whole range, a cohort saw that `day < '2026-12-01' OR amount > 30` left its subquery no rows. From the job's days, which begin later, it did not, and so read that table on more days.

**Fix.** A new job plans such a part again from the job's days. If it finds others, the whole query is planned as if those days had been asked for. The planning of charged jobs is unchanged, so one that 0.4.0 charged is not mended.

**Cost.** A cohort that reads fewer days than its whole job is planned twice.

**Test.** `TestEachPartHasTheDaysThatItsChargedJobWillFind`.
