# A fork of the catalog went unnoticed if both histories had one change at one version

**Found by** a run of the whole CI on a starved machine, in `TestTheGroupsOfANewerTokenOutlastARollback`.

**How it showed.** After a rollback with no vault, a node returned with a lost history. It never set its copy aside, and no loss was reported. Such a node goes on with other users and tokens than its peers, and nobody repeats the lost revocations.

**Cause.** Nodes compared histories by the ID of one entry. But some IDs follow from the change: a sign-on's groups, a token, a load, and any retried order. If both histories log one of those at the same version, all later comparisons agree.
That this is what the test met is inferred, since only the ends of its logs were kept, and 48 more runs passed. A test that builds the case fails in the same way.

**Fix.** Each version has a hash of all IDs up to it. Polls, announcements, barriers and a replica that opens all compare that. It is computed as the log is read, takes 8 bytes a version, and is not stored.
Beside a node of 0.6.0, which sends none, the ID alone still decides. Copies that have already parted in this way are found once two of their nodes are upgraded, and are salvaged as any fork is.

**Test.** `TestAForkIsFoundThoughBothHistoriesEndInOneChange` in `internal/catalog`.
