# A test of a follow-up time was refused as having too many cases

**Found by** the work on a study's speed. Release 0.6.0 has it too.

**How it showed.** With `days` as `LEAST(GREATEST(LEAST(happened, ended) - started, 0), 3652)`, and `ended` a span's end, `WHERE days >= 30` planned for over a second and was refused.

**Cause.** To bound a `CASE`, package `bounding` narrows the row by each test. To narrow it by an open end, it bounds the whole expression again. The two called each other, so the work grew exponentially with the nesting, though it met only a few different rows.

**Fix.** Under sampler 6, an analysis of open ends remembers what it has found for each expression and row. That changes no bound. Five such queries now plan and run in under 0.1 s together, where four refusals took 6.6 s.
Older samplers don't remember, since a trial that runs out of steps decides their plans.

**Test.** `TestAFollowUpTimeFromASpansEndCanBeTested` in `internal/query`.
