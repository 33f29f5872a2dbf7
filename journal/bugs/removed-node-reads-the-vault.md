# A removed node could read later rows in the vault

**Found by** a tester of 0.4.0. A drill with a removed node's configuration folder read a dataset that was created after the removal.

**Cause.** The vault's key came from the first receipt key, and was never replaced. The later receipt keys were readable there too.

**Fix.** Each removal makes [a new key](../vault-keys.md), which is sealed to the remaining nodes and to the cluster's authority.

**Cost.** The cluster reads one more small file from the vault, at most once a second. Each removal, and each node that is added after one, adds an entry of about 200 bytes a node to the catalog. None of that was timed.

**Tests.** `TestARemovedNodeReadsNothingThatIsWrittenLater`, `TestAFolderFromBeforeEveryMemberRestores`, and those in `internal/vault/ring_test.go`.
