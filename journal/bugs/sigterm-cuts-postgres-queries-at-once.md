# A stopping node cut its PostgreSQL connections at once

**Found by** a tester of this round.

**How it showed.** A rolling restart failed running queries, with no error message.

**Cause.** Only HTTP's requests got three seconds to finish.

**Fix.** Both doors give that time. An idle connection, or a query that outlasts it, ends with the error 57P01.

**Test.** `TestAStoppingNodeFinishesItsQueriesOrSaysWhyNot`.
