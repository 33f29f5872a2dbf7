# `ration up` called a backup serving

**Found by** one failure of `TestUpOnABackupSaysThatItNeedsARestore` in a full CI run, whose output was not at hand for this work.

**Cause.** `up` asked each node once, in turn, and took the absence of a complaint for health. Only a group's leader knows that the group is a backup, and it could fail to say so in two ways.

| Planted in release 0.5.0 | The test |
|---|---|
| The first calls to the vault take 13 s. After 10 s a leader stopped saying that it was checking. | Failed in both of its cases with memory |
| Node 1 stalls for 1.5 s as it is asked, `up` for 3 s, and then node 2 for 1.5 s. Each lead moves to a node that was asked already. | Failed in 1 of 6 cases |
| Random stalls of up to 1.6 s in every process | Passed all 32 cases |
| Only `up` pauses between two nodes, or one node stalls | Passed. The catalog and the shard have different leaders, and both must be missed. |

So both ways are real, and which one CI met is not known. The first takes one long stall, and the second takes several short ones.

**Fix.** `up` says that a cluster serves only once some leader of each group has said that it has compared its log with the vault. If a leader can't read its record, `up` says that. With the first two plants, all 8 cases then passed.

**Tests.** `TestAClusterServesOnlyOnTheWordOfEachGroupsLeader`.
