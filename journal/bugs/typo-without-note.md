# An undeclared value had no note inside an expression

**Found by** a trial of answers. `COUNT(CASE WHEN visit_type = 'Emergency' THEN 1 END)` paid and gave 0 without a word.

**Cause.** The note was written only where a test stood by itself in a filter.

**Fix.** One walk over all of a query's expressions writes it, also for a `LIKE` pattern that no value matches.

**Test.** `TestAnUndeclaredValueIsNotedWhereverItStands`.

**Cost.** See [revised plans](../revised-plans.md).
