# After an upgrade, the retry of a paid job was refused

**Found by:** a trial of the operator's tools, and the trial of the core.

**How it showed:** A job at ρ = 1e-7 that 0.2.0 had answered got 400 `cost_too_low` under its own ID, which says that nothing was charged.

**Cause:** A request that cannot be planned was looked for in the ledger only after three kinds of refusal, and the least cost was a fourth.

**Fix:** After any refusal the node asks the shards of the request's days whether they have the job.

**Test:** `TestARetryOutlivesARefusalThatItsRequestWouldNowGet`.

**Cost:** A job with a mistake in its SQL takes a round trip to its shards, and gets 503 while one of them has no majority. A quote still shows the
mistake then.
