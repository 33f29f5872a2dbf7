# A retry that takes its days from WHERE was refused after the upgrade

**Found by** a trial of the core. A paid job of 0.2.0 with `SUBSTRING(code, '2')` in its `WHERE`, and no range, got 400 on a retry.

**Cause.** The [refusal of that form](substring-pattern-read-as-position.md) came while the range was being worked out, before the job's ID could be looked up.

**Fix.** If today's rules refuse a `WHERE`, its days are taken as under sampler 1. The request then goes on, and is refused by the planner unless the ledger has it.

**Test.** `TestAQueryThatOnlySampler1AcceptsStillImpliesItsDays`.

**Cost.** A refused `WHERE` without a range is bound twice.
