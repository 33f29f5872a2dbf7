# A query of 1 KiB kept a node's core for ever

**Found by** a tester of SQL.

**How it showed.** `now() - CASE WHEN test ...`, with 45 nested `BETWEEN`, never finished parsing. Other analysts' jobs on that node then got no reply.

**Cause.** The two tests of a `BETWEEN` share its left side, and `Expr.Find` followed each path to it.

**Fix.** At first `Find` looked into each part once. Now [the parser bounds the paths](../what-the-planner-assumes.md#walks-of-an-expression), which holds for every walk.

**Test.** `TestNoStatementHasMorePartsThanAWalkCanVisit`.
