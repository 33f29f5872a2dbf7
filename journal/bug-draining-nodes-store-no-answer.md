# Draining nodes store no new answer

**Found by** the tester of leads in the tools, with [the missing alert](bug-unstored-answer-no-alert.md).

**How it shows.** All three nodes are being replaced, and no replacement runs yet. A job is charged and answered, and no node has a copy of the answer. The job stays unfinished and keeps its seed.

**Cause.** A draining node refuses answers, since it may be removed as soon as it is found empty.

**Open.** Writing answers to draining nodes was [tried and undone](bug-pending-replacements-stop-loads.md), for that reason.

**Test.** `test/known/cases/draining-nodes-store-no-answer.py`, which is expected to fail.
