# EXPLAIN showed a price for a free repeat

**Found by** a tester of free answers, as a lead.

**How it showed.** With reuse off, `EXPLAIN` of a query that the analyst had paid for showed its full price, though running it again cost nothing.

**Cause.** It gave the quote of a new job, and did not look in the query's series of IDs.

**Fix.** It looks there if the quote is not free, which costs one read. If that fails, or the job is not answered yet, the price stands.

**Test.** `TestExplainSaysThatARepeatIsFreeWithReuseOff`.
