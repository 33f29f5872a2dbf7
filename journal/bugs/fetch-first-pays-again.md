# FETCH FIRST and LIMIT ALL paid again

**Found by** a tester of PostgreSQL's door, as a lead.

**How it showed.** With reuse off, a preview with `FETCH FIRST 3 ROWS ONLY` and then the whole query paid twice, where `LIMIT 3` paid once.

**Cause.** The door took only `LIMIT` and a number from a query's end.

**Fix.** `cutLimit` takes all three spellings.

**Cost.** With reuse off, such a query that was paid for under 0.4.0 pays once more.

**Test.** `TestEachSpellingOfALimitIsTheSameJob`.
