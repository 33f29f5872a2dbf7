# A change of `--reuse` forgot every answer

**Found by:** a trial of the ledger and scheduler.

**How it showed:** After a change from `anyone` to `own`, or back, an analyst paid again for their own question.

**Cause:** An answer was noted only under the scope in force at its charge, and looked for only under the present one.

**Fix:** Every answer is noted as its analyst's own, and also as anyone's if that is the scope at its charge. An analyst's own will do under either
scope. What was paid for under `own` or `off` stays unknown to others. Entries of earlier formats are applied as before.

**Test:** `TestAChangeOfScopeForgetsNoAnswerAndShowsNoPrivateOne`.

**Cost:** One more archive entry for each new question, and one more look-up for a job that finds no answer. An answer that 0.2.0 gave under `off` was
never noted, and is not found.
