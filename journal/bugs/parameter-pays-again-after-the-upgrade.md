# A query with a parameter paid again after the upgrade

**Found by** a tester of the upgrade.

**How it showed.** `HAVING COUNT(*) > $1` paid once under 0.4.0, and again when it was sent after the upgrade.

**Cause.** The parameter is now an `int8`, as in PostgreSQL, and was an `int4`. Its type is part of the job's text, and so of its ID.

**Fix.** A query also looks for a paid job with the earlier types, where they can change no value: a small integer, or a midnight or a whole float in a comparison (`pgwire/earlier.go`). That costs such a query one more plan and lookup. It misses a statement in which only some parameters of one type have changed.

**Test.** `TestAQueryWhoseParameterHasChangedItsTypePaysOnce`.
