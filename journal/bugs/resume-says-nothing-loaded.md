# `--resume` denied a load that had gone through

Found by a trial of the fixes to loading. A file with an empty column, fine for a new day, was refused as replacing the day that its own first try had loaded.

**Cause.** That guard ran before the commit was repeated, and every early error said that nothing was loaded.

**Fix.** The guard runs after it, and until the catalog refuses the ID an error leaves the outcome unknown. `TestResumingNeverDeniesALoadThatWentThrough` shows it.
