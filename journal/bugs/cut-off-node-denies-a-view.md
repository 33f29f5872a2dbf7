# A node that was cut off denied a saved view

**Found by** a tester of the clients.

**How it showed.** A join of a table and a new view got 42P01, so no client failed over.

**Cause.** The table gave the dataset, so the unknown name failed in the binder, after the check with a majority.

**Fix.** Any name that the dataset lacks now goes through that check, and so does an unknown column when a query is described.

**Cost.** While the catalog has no majority, a misspelt name gets "unavailable".

**Test.** `TestANodeThatIsCutOffDeniesNoName`.
