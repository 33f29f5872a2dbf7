# Draining nodes stored no new answer

**Found by** a trial of leads in the tools, with [the missing alert](unstored-answer-no-alert.md).

**How it showed.** All three nodes were being replaced, and no replacement ran yet. A job was charged and answered, and no node had a copy of the answer. The job stayed unfinished and kept its seed.

**Cause.** A draining node refused answers, since it may be removed as soon as it is found empty. Simply letting it take them was [tried and undone](pending-replacements-stop-loads.md) for that reason.

**Fix.** The two times are now kept apart. A draining node takes answers until it first sees enough active nodes up for a write, and until then it never reports a finished round, so it cannot be found empty. After that it refuses them, even if those nodes fail.

A restart forgets that, so the node also refuses once the catalog has accounted for it. If it restarts in the moment between its report and that record, it can take an answer, which it hands over as soon as the keepers are in reach.

**Still so.** It also refuses if the replacements take the cluster from three zones to fewer, since the count of silent nodes would not allow for two copies in its zone. The job then waits for them, as before.

**Test.** `TestDrainingNodesTakeAnswersUntilTheirReplacementsHaveRun`.
