# A slow load landed in a new dataset of the same name

**Found by** a tester of loads.

**How it showed.** While a load read its file, the dataset was deleted and made again with its codes in another order. Every `negative` was stored as `positive`, under hashes that no erasure could reach.

**Cause.** The command takes a fresh ticket, by the dataset's name, once it has read its file.

**Fix.** It stops unless that ticket has the hash key under which the rows were coded. No two datasets share one.

**Limit.** The nodes can't see under which key rows were coded, so the command of 0.4.0 still does this.

**Test.** `TestALoadLandsInNoNewDatasetOfTheSameName`.
