# A token that was not a person's newest word changed their groups

Scripts: `older-token-adds-a-withdrawn-group`, `older-token-cancels-a-newer-tokens-job`, `token-that-links-its-groups-cancels-jobs`.

**Found by** a tester of sign-on.

**How it showed.** An older token brought back a withdrawn group, or cancelled waiting jobs. So did a token that only linked to its groups.

**Cause.** A token's time was recorded only if its groups differed. A link was read as an empty list.

**Fix.** From release 5 on, every newer token is recorded, and raises no standing if its groups are the same. A token that only links to its groups is refused, and changes nothing.

**Cost.** Each new token adds an entry to the catalog and to audit exports, and its first request waits up to a second for that.

**Test.** `TestOnlyAPersonsNewestTokenChangesTheirGroups`.
