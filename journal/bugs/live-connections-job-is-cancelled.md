# The job of a live PostgreSQL connection was cancelled, and sent again

**Found by** the project's CI, which refused e5133d42, and by a tester of PostgreSQL's door. Release 0.4.0 had neither fault.

**How it showed.** Two rounds of `TestAllFeaturesTogetherKeepThePromisesUnderFaults` (seeds 60397 and 293739) broke `wrong_refusal`, and one `postgres_differs`. A connection was told that its job waited, and then got rows. But that job had ended as cancelled, because "no PostgreSQL connection waited", and the rows came under the next ID. The tester cancelled a query on a hung node by its ID. It was sent again when the node woke, and paid.

**Cause.** [A home cancelled](closed-connection-leaves-its-job.md) a connection's job at its turn if no node said that a session waited for it. A session says so only once it has heard that its job waits. That reply waits for the vault, and a pass does not. So a slow vault is enough: under `dpf-n`, pausing the store for a second as a query arrived showed it on real processes, and the control did not. CI's folders were not kept, so whether its rounds took just this path is not known. A new leader that can't reach the session's node errs likewise. To hide such errors the session sent the next ID, and could not know that its user had meanwhile cancelled the first.

**Fix.** No node can tell a dead connection from a slow one, so that guess must decide nothing final. The home now only leaves such a job out of passes, with the reason `no_connection`. Any watch brings it back, and the home asks again at each look and every 30 seconds. The job still ends by a cancellation, its patience, a free answer or a refusal. The cancellation for want of a connection is deleted, and so is the resending after it. Counting the session before it submits would have mended only the slow vault.

This is safe because the mark is the leader's soft state, and only turns an attempt into a probe, which holds and charges nothing. A new leader asks again before it tries the job.

The home used to skip the probe of such a job, so one that could never fit went on waiting. It is now refused.

**What it broke.** A tester opened such a job's page in the console, which waited for it and so let it pay. That page now only looks, every second (`TestOutages/never-waits-for-a-connections-job`).

That tester also closed 100 waiting connections while their node was paused. On waking it cancelled only 48, and in 6 runs of 17 many others paid. Each session cancelled under its old request, whose time to queue had passed. The home's own cancellation had hidden that. The first repair always opened a new request. Another tester showed that this waits at the back of a busy user's line, while the job pays, in three runs of three. So a session now opens one only if its open request is turned away (`TestAClientThatHasGoneQueuesAgainOnlyIfItIsTurnedAway`).

**Open in 0.5.0,** and [closed since](../doubt-never-charges.md). With the first repair, 1,397 of 1,400 such jobs were cancelled. One was charged just before its cancellation, most likely since the waking node repeated its watch. Two stayed queued, uncharged, and were not traced. A home can't tell that watch from a live connection's, and [distrusting watches](closed-connection-leaves-its-job.md) has failed before. The fix stays, since the old rule paid after a confirmed cancellation.

The second repair most likely widens that race. It passed three runs of three, but a tester ran a twin of it eleven times, and 3 to 39 of the 100 jobs paid in three. That tester preferred the first repair. The second is kept because the first one's bug needs no fault. Opening a new request whenever the old one was ten seconds old was tried too: on a busy machine, jobs paid in six runs of eleven. Release 0.4.0 charges all 100.

**Cost.** A dead node's job keeps a place in its analyst's queue until its patience ends, as in 0.4.0. A live one that is heard late misses a pass, and another job may take its room.

**Test.** `TestAJobWhoseTurnComesBeforeItsConnectionIsHeardStillRuns`, `TestAJobThatNoConnectionAwaitsIsRefusedOnceItCanNeverFit` and `TestAQueryOnAHungNodeStaysCancelled`. The fault test is unchanged.
