# Two runs of init at once mixed two clusters' keys

**Found by** a trial of the operator's tools. Both could exit with 0, or the folder had files of each.

**Cause.** The command looked for `config`, and wrote it later.

**Fix.** Creating that folder is the test, so one succeeds. `init` also used to replace a `secrets.json` whose `config` had been moved away, and now refuses.

**Test.** `TestOneOfSeveralInitsAtOnceWritesTheFolder` and `TestInitKeepsSecretsWhoseConfigurationsWereMovedAway`. It cost nothing.
