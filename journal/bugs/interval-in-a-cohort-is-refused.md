# An interval in a cohort's aggregate was refused

**Found by** a tester of cohorts.

**How it showed.** `COUNT(*) FILTER (WHERE died <= seen + INTERVAL '30 days')` was refused, though 0.4.0 answered it.

**Cause.** The search for decimals that become text bound every cast by itself, and an interval can't be bound alone.

**Fix.** It passes over intervals.

**Test.** `TestACohortsAggregateCanAddAnInterval`.
