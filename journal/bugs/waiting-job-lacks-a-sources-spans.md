# A job that waited ran without a source's spans, or without slabs

**Found by** reading, as a lead in 0.7.0.

**How it showed.** A job for 2026 waited for budget. Meanwhile a new source loaded its spans for 2025 alone, with one still open. A new job for 2026 was then refused, but the waiting one ran and counted 1 span of 2.
A waiting cohort job was also charged while no node could build its slabs, where a new one gets 503 and pays nothing.

**The cause.** Both checks need the job's plan, and a waiting job was planned again only after an upgrade or a change of its schema.

**The fix.** It is also planned again if any year of its days lacks a source's spans, or if its home's node fails to build slabs for them. If a new job would be refused, this one goes on waiting, with the reason `data_unavailable`.
It is left out of passes until the catalog changes, or for half a minute, so that it keeps no budget from others. It gets no free answer meanwhile either.

As for a new job, only a node that holds some of the slabs knows that they fail.

**The tests** are `TestAWaitingJobDoesNotRunWhileItsYearLacksASourcesSpans` and `TestNoWaitingJobPaysWhileBuildsKeepFailing`. Both fail without the fix.
