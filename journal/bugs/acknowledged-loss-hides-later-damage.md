# After one lost answer, a node no longer repaired a file that was gone

**Found by** the tester of [the fix for endless fetching](node-fetches-lost-answers-without-end.md), which exposed it.

**How it showed.** A steward acknowledged the loss of one answer. Each node then lost a file of other answers in turn, fetched only the one that a retry asked for, and stayed healthy. So the rest were lost.

**Cause.** A node began a scrub only at the first entry in its list of damaged copies. One that is beyond repair stays in that list. The earlier fix's argument missed that, and let such a node be healthy.

**Fix.** Each new entry starts a round of repairs, and a scrub if its file is gone. A known one starts nothing, so scrubs end. The log's line is limited by time.

**Cost.** None was measured.

**Test.** `TestAFileThatIsGoneStartsAScrubAfterAnEarlierLoss`
