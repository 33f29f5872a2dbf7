# A rollback gave an older token its group back

Script: `rollback-gives-a-providers-group-back`.

**Found by** a tester of the fixes to PostgreSQL's door and to access.

**How it showed.** The catalog lost the record of a token without a group. An older token then read what only that group may.

**Cause.** The cluster records groups in its own name, and lost changes in that name were never repeated.

**Fix.** Each person gets the groups of the newest token that either history saw.

**Test.** `TestTheGroupsOfANewerTokenOutlastARollback`.
