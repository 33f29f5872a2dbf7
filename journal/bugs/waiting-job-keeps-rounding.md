# A job that waited through the upgrade has a long `numeric` rounded (open)

Noted with [the fix for long numerics](long-numeric-missed.md), and shown on 0.2.0 and today's binary. `WHERE age * 0.33333333333333333333 < 1` waited, was charged after the upgrade, and counted 0 of 500, with a note.

**Cause.** A new job like it is refused free. A waiting one was accepted by 0.2.0, and the ledger, which knows no SQL, charges it before any node plans it again.

**Not fixed.** Three ways were weighed, and none was built. Ending the job as `abandoned` keeps the charge and withholds answers that are right, since the check also refuses what it merely cannot prove.
Planning before the charge adds a step to the commit of every waiting job. Computing with every digit [changes which totals are shared](long-numeric-becomes-float.md), and so the price that the job has.

**Test.** `test/known/cases/waiting-job-keeps-rounding.py`, which is expected to fail. It builds 0.2.0, so it runs with `-slow`.
