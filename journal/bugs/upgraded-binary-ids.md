# An old dataset with binary IDs took no more loads

**Found by** a trial of the clients, before 0.3.0 was released. The IDs had "too many forms", with any flag.

**Cause.** Earlier releases hash the raw bytes, and random bytes have more shapes than a form can hold.

**Fix.** With `--exact-ids` the load goes on, and the form keeps as many shapes as it has room for.

**Test.** `TestAnOldDatasetStillTakesItsBinaryIDs`. **Cost.** Such a dataset of 0.1.0 now needs the flag, as one of 0.2.0 always did.
