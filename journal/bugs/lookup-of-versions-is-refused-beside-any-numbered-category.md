# A lookup of versions had its schema refused

**Found by** a tester of this release's fixes.

**How it showed.** A dataset had a triage level of 1 to 3, and a lookup with the versions `1.0` and `2.0`. Every update of its schema was refused.

**Cause.** The first fix of [lookup-code-not-respelled.md](lookup-code-not-respelled.md) compared a lookup's column with every category, joined or not.

**Fix.** No schema is refused for this. The check is made on the query, which says what is joined.

**Test.** `TestALookupMayHaveVersionsBesideANumberedCategory`.
