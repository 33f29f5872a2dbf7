# A boolean's `map` missed another spelling, which was read as the opposite

Found by a trial of answers and loading. With `map: {true: false, false: true}`, pandas' `True` kept its usual meaning, and 20 deaths loaded as 980 with exit 0. `1,0` missed a map of `1` likewise.

**Cause.** A text that the map lacked went on to the usual spellings, even where the map contradicts those.

**Fix.** In such a column they are unreadable, so they are reported, or stop the load. `1,0` matches `1`, as `1.0` did. `TestABooleanThatIsMappedToItsOppositeHasNoUsualSpellings` shows it, and so does the trial's script on a cluster.

**Cost.** Such a map must list every spelling. Letting the others follow it would have read `yes` as false under a survey's `{1: false, 2: true}`.
