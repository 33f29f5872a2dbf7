# A 65th birthday within a span was refused, however WHERE bounded it

**Found by** a tester of SQL.

**How it showed.** `birth_date + INTERVAL '65 years' BETWEEN start_date AND end_date` ran in 0.4.0, and was refused.

**Cause.** A child's 65th birthday can lie after `max`, where an open span seems to have ended. So that refusal is right: for a query of this shape, sampler 3 counted 15 where PostgreSQL has 23. But it stayed even if `WHERE` left such children out.

**Fix.** A stored date's range now ends where the conditions on that column alone say, if they apply before any window, group or outer join. Only refusals change, and no answer's bytes. The changelog has the step for the unbounded query.

**Test.** `TestAnAnniversaryMayMeetAnEndIfWhereKeepsItBeforeMax`.
