# A narrow job took the budget that a pass had given to a wide one

**Found by:** a trial of the ledger and scheduler.

**How it showed:** On four shards, a three-year job that ranked first and fitted went on waiting, and the one-week job behind it ran.

**Cause:** The pass granted both in an order on which they depended: the narrow one could draw in advance after the wide one, but not the other way
round. Nothing kept that order. The home did not count its own days while the other shards voted, and other homes knew nothing of it.

**Fix:** The home counts a claim from the moment when it asks for holds. With several shards, a pass grants only as many of its first jobs as would
each fit even if they came last (`scheduler.InAnyOrder`), and another pass follows at once.

**Test:** `TestAWideJobKeepsItsPlaceAheadOfANarrowOne`, with one home and with two.

**Cost:** A pass on several shards checks each granted job about twice more.

**Tries that failed:** Letting a granted job skip the shards' advice would be shorter, but successive passes could then grant one slice twice, and
what is unlocked cannot be locked again. The first version of the test passed without the fix, as its wide job could draw in advance too.
