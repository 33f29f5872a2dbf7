# An older command loaded without the schema's newer rules

**Found by** a tester of upgrades, in 0.6.0.

**How it showed.** The command of 0.5.0 stored 2,700 misspelt codes as `unlisted`, which must stop a load, and real dates of 9999-12-31 as NULL.

**Cause.** That command drops the settings that it doesn't know, and no node asked which it knew.

**Fix.** A ticket says which release its table needs, a commit states the loader's, and the node refuses an older one.
The commands of 0.5.0 and 0.6.0 state none, and refusing both would stop every hospital's nightly script at the upgrade. But 0.5.0 lists its lacked columns only if the ticket has `is_upgraded`, and 0.6.0 always does.
So that field is false for such a table, and a commit with the list counts as release 6.

**Cost.** Another program that loads such a table must send `release` or `lacked_columns`.

**Test.** `TestANodeRefusesALoaderThatWouldIgnoreARule`.
