# A rollback dropped a rule, and the status said that it was repeated

**Found by** a tester of the clients. With no vault, the catalog lost a new user and a rule that closed a dataset to all others. Another user took that number, and the dataset was then open to everybody.

**Cause.** The repeat of the rule named a user who no longer existed. It was refused, and every refusal was ignored.

**Fix.** A lost rule always binds again, and only ever more narrowly. Users who are gone are left out of it. It follows its dataset by identity, and holds even if its column was lost too, since that may be regained.
The status names the users who were left out, and any change of access that is still refused.

**Tests.** `TestALostRuleIsRepeatedWithoutTheUsersWhoWereLost`, `TestALostRuleBindsWhenItsLostColumnComesBack`.
