# The console forgot projects in two places

**Found by** a tester of the console.

**How it showed.** A link to another node dropped *Pay from*, so the analyst's own share paid. The budget showed a reserve as locked, and as left for others.

**Cause.** The list of a form's fields, and the budget's sums, were older than projects.

**Fix.** The link keeps the project and the choice of the daily price. A reserve is a layer and a column of its own.

**Test.** `TestAMemberPaysFromAProjectUntilItEnds`.
