# A store of an old vault never caught up

**Found by** a tester of long histories.

**How it showed.** One of three stores failed one call in a hundred, and the vault had 120,000 answers. After one missed write that store stayed `behind`, and an erasure was not complete after 150 seconds.

**Cause.** A catch-up listed every store from the start, and gave up at the first page that failed.

**Fix.** [A catch-up lists only the times that were missed, in batches, and asks for a page again.](../narrow-catch-ups.md) The same erasure is now complete after 13 seconds.

**Tests.** `TestAListingAsksAgainForEachLaterPageThatFails`, `TestACatchUpListsOnlyTheAnswersAroundThoseThatWereMissed`, `TestAComparisonCarriesOnWhereItStopped`,
and in `test/known/mended`, `store-of-an-old-vault-never-catches-up.py` and `year-of-answers-is-listed-again.py`.
