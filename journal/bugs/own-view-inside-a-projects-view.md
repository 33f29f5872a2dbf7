# A member's own view took a table's place in a project's view

**Found by** a tester of the clients.

**How it showed.** Two members got different counts from one view of their project. A member could also make a withheld definition visible that way.

**Cause.** Every name was looked for among the reader's own views too.

**Fix.** The search is told which view has the name. In a project's view it finds only the project's. A job keeps one definition for each name, so a query in which one name would be both a table and a view is refused.

**Test.** `TestAProjectsViewReadsNoMembersOwn` and `TestANameIsNotBothATableAndAView`.
