# The Go client ignored MaxCost

**Found by** a tester of this release's fixes.

**How it showed.** A job with a `MaxCost` of 0.01 paid 0.5.

**Cause.** The field is left out of the body, and the client never sent the parameter `max_cost`.

**Fix.** Every way to submit builds its request in one place, which adds the parameter. A wait keeps it.

**Test.** `TestTheClientSendsAJobsMaxCost`.
