# `OPERATOR()` lost its precedence

**Found by** a tester of the clients, as a lead.

**How it showed.** By the code, `2 OPERATOR(pg_catalog.*) 3 + 1` was 7. PostgreSQL's rules give 8.

**Cause.** PostgreSQL's door dropped the decoration, which makes any operator bind as `||` does.

**Fix.** It is dropped only where no neighbouring operator could group differently. The parser refuses the rest.

**Test.** `TestOperatorIsDroppedOnlyWhereItsPrecedenceDoesNotMatter`.
