# After an upgrade, psql repeated a wrong answer of 0.4.0

**Found by** a tester of this round's fixes to SQL.

**How it showed.** A join counted 1,000 for 4,000 under 0.4.0. After the upgrade, the same query at the same cost still got 1,000.

**Cause.** Such a query's ID follows from its request. A load or an update ended its job, but a mend did not.

**Fix.** A job is obsolete too if today's plan mends the answer of its sampler, or if today's release refuses it.

**Cost.** Such a query pays again. The old job keeps its bytes under its ID.

**Test.** `TestASeriesGoesOnPastAnAnswerThatIsMended`.
