# `DROP VIEW b, b` was refused

**Found by** a tester of the clients. It said that there is no view `b`, and dropped nothing. PostgreSQL drops it.

**Cause.** The catalog removes each name in turn, so the second was gone.

**Fix.** The parser keeps one of each name, so stored entries apply as before. A view that is named once with its dataset and once without is still refused.

**Test.** `TestAViewThatIsNamedTwiceIsDroppedOnce`.
