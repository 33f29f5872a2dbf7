# Two nodes whose mount points were full waited for each other

**Found by** a trial of disks and upgrades. [An earlier fix](leaderless-shard-lets-nodes-hide-days.md) caused it.

**How it showed.** Two nodes of three started on small bare mount points, and filled them. Their disks were mounted, and the shard stayed down until they were restarted.

**Cause.** Each overlooked only what its own folder lacked, and waited for the other to fetch its blocks. Smaller mount points showed three more waits of that kind: a node whose
replicas had stopped took itself to have votes, a full folder never finishes comparing its answers, and nobody can compare theirs with a store that does not open.

**Fix.** What any hidden folder lacks is overlooked, since it is to be left too. The nodes still go one at a time, and each fetches its copies before the next one leaves. A node knows
whether its stopped replicas had any state, and one whose answers cannot be opened does not wait for answers.

A second trial found the mirror of that: the peers could not hand over the answers that they held in a full node's place, and it waited for them. Only a node's own such answers now keep it.

**Still so.** If the third node is down, the two wait for it. They cannot tell what only their folders have, so the manual says to restart them.

**Test.** `TestANodeLeavesAHiddenFolderOnlyIfTheClusterCanSpareIt`, and the trial's script with mount points of 200 kB to 2 MB.
