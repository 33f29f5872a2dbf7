# A shard that was restarted after a rebuild never served

**Found by** a tester of the vault.

**How it showed.** It was fenced as rolled back, and no command could repair it.

**Cause.** The rebuild had left a request for the old epoch's record, which the new epoch took for another history. A frozen shard whose files in the vault were lost was stuck too: it could be neither restored nor restarted.

**Fix.** A leader may answer a request for an earlier epoch's record, since that holds no history. `restart-shard` refuses only if the vault can really restore the shard, and otherwise replaces its record with such a request.

**Test.** `TestAGroupThatIsRestartedFillsTheRecordThatItsOldEpochWasAskedFor`.
