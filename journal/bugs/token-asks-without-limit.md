# A token and an analyst could ask about patients without limit

**Narrowed.** One question can still be asked, as `test/known/cases/held-load-shows-an-analyst-a-patient.py` shows.

**Found by** a tester of privacy in 0.6.0.

**How it showed.** A made-up row is held just if its patient has a row on that day, and an analyst sees which days a source has loaded. So one file for each day read a patient's whole calendar.

**Cause.** A hold raised an alert, and the source's next load was judged as if nothing had happened.

**Fix.** While guards have stopped five of a source's loads that no steward has settled, its token's further ones are held whatever their rows. [The argument](../holding-one-patient.md#a-tokens-questions-by-themselves) says what that bounds, and why no guard can go.

**Cost.** A feed whose steward leaves five stopped loads unsettled gets no new day until then. Its nights are kept, and each must be accepted. A folder that stops at a later table counts twice.

**Test.** `TestFiveOpenHoldsEndATokensQuestionsUntilAStewardActs`. `TestATokenSendsNoKeyedVisitThatIsStoredWithNoSource` left eight loads held, and now dismisses them before its sound ones.
