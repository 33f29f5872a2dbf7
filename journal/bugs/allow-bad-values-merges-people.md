# `--allow-bad-values` merged people

Found by a trial of the fixes to loading. With that flag, 3,844 IDs in base 62 became 1,296 patients, and `17` joined `017` despite `--exact-ids`.

**Cause.** The flag was also the way past the stops that keep IDs apart.

**Fix.** It has no say in that any more. `TestAllowingBadValuesJoinsNoIDs` shows it.

**Cost.** A file that spells one patient in two mixed cases must be corrected.
