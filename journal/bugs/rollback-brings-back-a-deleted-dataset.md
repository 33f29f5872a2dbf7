# A rollback brought back a deleted dataset, with its higher cap

**Found by** a tester of the clients. With no vault, the catalog lost a dataset with a cap of 1000, its deletion, and its successor with a cap of 1. The first came back under the name.

**Cause.** Every lost dataset is created again, to keep its number, and the first to come took the name.

**Fix.** One that had been deleted gets a stand-in's name. Any dataset whose deletion was lost is closed for good, even one that is older than the rollback.

**Test.** `TestALostDatasetThatWasDeletedLeavesItsNameToItsSuccessor`.
