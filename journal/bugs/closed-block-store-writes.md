# A closed block store still wrote files

Found by the reader of the tests that fail by chance: a test's folder was "not empty" at its cleanup, since a late call from another node wrote a block.

**Fix.** `Close` waits for the writes that are under way, and refuses more. `TestAClosedStoreWritesNothing` shows it.

`TestSupersededAndAbandonedLoadsAreCollected` also took a node to have its copy when a put returned, which a slow write made false. It now waits for that copy.
