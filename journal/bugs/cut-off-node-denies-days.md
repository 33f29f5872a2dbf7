# A cut-off node denied days and analysts

**Found by** a trial of the clients. `quote` and `dataset unlock` said that a loaded day was not, `budget` and `usage` were empty with exit 0, and a new analyst was "not an analyst".

**Cause.** Each went by the node's own copy of the catalog.

**Fix.** They come under [the rule for stale copies](../stale-copies.md), as do the lists of datasets and users.

**Test.** `TestANodeThatIsCutOffTellsNothingOfWhatItMayHaveMissed`.
