# A removed lookup's rule could not be removed

Scripts: `rule-of-a-removed-lookup-cannot-be-removed`.

**Found by** a tester of access.

**How it showed.** `--everyone` failed, and the rule stayed listed.

**Cause.** A removal was checked against the schema, like a new rule.

**Fix.** Any listed rule can be removed, once every node has release 5. Until it is, it binds a lookup that comes back under its name.

**Test.** `TestTheRuleOfARemovedLookupCanBeRemoved`.
