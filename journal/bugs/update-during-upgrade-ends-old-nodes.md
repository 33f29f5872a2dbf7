# A schema update during a rolling upgrade ended every old node

**Found by** a tester of upgrades.

**How it showed.** With one node upgraded, `ration dataset update` put an entry in the catalog's log that the nodes of 0.3.0 could not read. They exited, and did so again at each start.

**Cause.** Each kind of change had its own check of the cluster's release, and some were made only when the entry was applied. That is too late, since the entry is then in the log.

**Fix.** `Catalog.submit` is the one way into the log, and asks `releaseOf` for the release that knows the entry's kind. A kind that is not listed there counts as new, so forgetting one is safe. The checks in `orderAccess`, `ExpectSources` and `AddSourceUser` are gone. A new field in an old kind still needs its own line.

**Cost.** None.

**Test.** `TestNoKindOfChangeIsProposedBeforeEveryNodeKnowsIt` tries every kind in the message's definition.
