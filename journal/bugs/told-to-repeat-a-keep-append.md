# "Loading again is safe" doubled an append

Found by a trial of loading. After a lost reply the command advised a repeat, which with `--repeats keep` adds the rows again. `not_in_force` advised the same.

**Fix.** An unknown outcome gives the load's ID. With `--resume ID` the command commits that load first, and loads the file only if the catalog refuses it.
`not_in_force` says that the load is recorded, and not to repeat it. `TestALoadWhoseOutcomeIsUnknownCanBeResumed` shows it.
