# A paused node held up fetches, and holds up R (open for R)

**Found by** a trial of the clients. `ration jobs get --wait 45s` sat out its wait for a job that was answered already, and each job from R took 17 seconds.

**Cause.** A fetch offered its whole wait at once, so silence meant nothing. The R example asks one node at a time, in the order given.

**Fix.** Go and Python fetch without a wait first, as they submit. That costs a second request for a job that waits. A node that is paused during the wait still holds it.

**Not fixed.** R would need requests side by side, with a new count of a job's copies, which is too much risk for a delay. Starting at the node that last served would spare only later jobs, and was not built.
The trial also saw `ration user add` take 10 seconds and `ration audit export` 25 when they start at the paused node.

**Test.** `TestAFetchWaitsOnlyOnceANodeHasSaidThatTheJobDoes`, `test_a_fetch_does_not_spend_its_wait_on_a_silent_node`, and for R `test/known/cases/paused-node-holds-r.py`, which is expected to fail.
