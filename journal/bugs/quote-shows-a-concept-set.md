# A quote's time showed another analyst's concept set

**Found by** a tester of release 0.6.0.

**How it showed.** With reuse off, one analyst's quickest quotes were just those of the concept sets that another had asked about.

**Cause.** The planner kept each set for all users. So did its four other caches that follow from a query: a domain's concepts, a lookup's filtered rows, and a category's sets and functions.

**Fix.** `memo.Recent.Get` takes an audience, which is part of the key, and the zero one keeps nothing. A statement's audience is its user, until the pipeline finds that its dataset's reuse is `anyone`. So a caller that forgets is slower, and shows nothing.

**Cost.** With reuse `own` or `off`, each analyst works out each set once, and the users share the caches' room. So does an analyst from whom a column is hidden, for the check of access.

**Test.** `TestASetOfConceptsIsRememberedOnlyForItsAudience` in `internal/query`.
