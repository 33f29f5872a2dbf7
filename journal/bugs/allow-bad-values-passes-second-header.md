# `--allow-bad-values` let a second header through

Found by a trial of the fixes to loading. Two sites' files were joined, and the rows below the second header were read by the wrong names.

**Cause.** The fix for [a dirty date](dirty-date-called-second-header.md) let the flag lift this stop.

**Fix.** No flag does. A row is dirt only if its other fields are readable or empty. `TestAWordForADateIsNoHeader` shows it, and so does the trial's script on a cluster.

**Cost.** None beyond that fix's.
