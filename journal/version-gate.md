# Running two releases, or refusing to

## The problem

Release 0.2.0 changes the ledger's messages and entries, and has no code for the old path of a job. A 0.1.0 node panics on a command
that it doesn't know, and takes some newer data for damage, so that it sets its replicas aside and overwrites its mark. Its code can't
be changed any more, so the new release has to fail in ways that the old one already handles well.

## Between nodes

| Option | Result |
|---|---|
| Another gRPC service name | By reading: a client's stream opens before the server refuses it, and the transport counts an open stream as a sign of life. Peers would flap. |
| Another name in the certificates | Every configuration would have to be issued again. |
| **A TLS application protocol,** checked at both ends | Chosen. The old node sees a failed handshake, which is just a node that is down. |

An upgrade of one node at a time is therefore a partition, which the cluster already survives. On six nodes that 0.1.0 had founded,
the old side reported the first upgraded node as down, and after the last one a job gave the same answer and the cap stayed spent.

## On disk

The obvious place to stop 0.1.0 is the Raft log's format number, which it checks. But by then it has opened the catalog and the block
store, both of which may write. A new number in `identity.json` stops it sooner, and needs a writable configuration folder. The first
data that it touches is `catalog/entries.1`, so that name is now an empty folder and the records have moved to `entries.2`. The old
binary exits with "is a directory". Checksums of every file, and of all names, sizes and times, were the same before and after.

## From now on

The catalog records the oldest release, and `View.Allows` is the whole interface. The record rises only when every node that is not
removed has answered with the new number, and only if the nodes haven't changed since they were asked. A catalog without a record has
release 2, since nothing older can connect. So 0.2.0 never writes one, and only tests exercise the raise.

## Two holes in the catalog's copy, found on the way

A change was acknowledged before it was synced, and an old data folder brought back revoked tokens. The copy now has a mark of its own
outside the data folder, and no peer's word makes a node ready below it. That costs two syncs for each change on each node.

A node also said 401 to an unknown token if its copy had been the newest within the last second, which is long enough to add a user.
No bound on age can be right. It now commits an empty proposal first, shared among callers and at most 50 a second from a node.
