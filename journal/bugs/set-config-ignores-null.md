# set_config with NULL kept the project

**Found by** a tester of the clients.

**How it showed.** A program cleared `ration.project` with NULL, and the project paid for its next query.

**Cause.** Every function of the catalog's engine gave NULL for NULL without running.

**Fix.** `set_config` runs, and resets the setting.

**Test.** `TestSetConfigWithNullResets`.
