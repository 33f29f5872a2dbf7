# A late payer halved a count of members, with no note

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** Two payers loaded a row for each member and month. One was late, and the answer did not name it.

**Cause.** Only a source of events was taken to owe the next 31 days.

**Fix.** So is a source of spans or months.

**Cost.** A payer that sends one file a year is named for each January, until a steward says what is expected of it.

**Test.** `TestAPayerThatLoadedRecentMonthsIsMissed`.
