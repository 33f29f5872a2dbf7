# Fixes that were tried and left out

Each of these bugs is still in [the README](../README.md#known-issues).

## A mounted copy makes the true vault old

**Tried.** A node swaps no group's record while any group that it leads has found its own record old.

| The known case on | With the copy mounted | With the true vault back |
|---|---|---|
| One node | Two new users were refused. | Healthy |
| Five nodes | Both were confirmed. | It counts as old. |

So the catalog's leader would have to hear from every shard's before each write, and one shard's outage would then stop revocations. Even that misses a copy in which every record is current. It has the true vault's very bytes, so no node can tell the two apart. After one confirmed write to it, the true vault really is old.

Overwriting an old record with no order is no way out. That vault may itself be a copy, while the true one has been used to restore the cluster elsewhere.

**Since 0.6.0, an idle leader writes its record anew each minute.** A copy was current for a group only because the group had been idle, which the catalog often is for days.
Now every record in a copy is old once the cluster has run for a minute, so no group writes there, and the true vault is taken back. It costs each group one write a minute.
A younger copy still shows the bug. Catching the true vault up would need proof that its older record is the group's own, and a new copy of the rows and answers that went to the copy alone.

## Regaining loads whose older files are whole

**Tried.** [A regaining](regaining-loads.md#the-rule) begins whenever all files of the lost history are found, whether or not the older ones are.

On five nodes, a job on the lost day was then answered rightly. Of the twelve other tests of a forked catalog, one failed: a lost schema update was repeated too, so the steward's own repeat was refused.

It was left out for two dangers that were only read:

- With three nodes, the newer files are on one, and the older on two. From the commit until repair has copied them, one lost disk takes every earlier row that they hold.
- A repeated checkpoint gives up the older one at once. That strands any paid job which has yet to read a day that the lost loads replace.

The present rule takes both risks only if the older rows are lost anyway. A safe fix must first copy the newer files to their keepers, and keep the older checkpoint for its jobs. [Release 0.7.0 does](regaining-loads.md#when-the-older-files-are-whole-too).

## A node whose `blocks` can't be listed does not start

**Tried.** The store of segments lists its folder in the background, and opens without the list once that has stalled.

In the simulation the store then opened, and within a minute called its rows lost, since it denied every file that it had yet to list. A steward could then have given those days up.

So each reply of the store needs a state for "not yet known". By reading, the node's survey of its disks and the store of day blocks list the same folder first. Skipping that survey would also skip the checks of the disk's owner and format.

## Half a write locks a record

MinIO locks a file when it has the headers of a conditional write, and keeps the lock until it has the body or the connection ends. [A record of up to 64 kB now leaves in one piece](where-the-time-goes.md), which narrows that to one burst of packets.
No client can close it: a write takes several packets, and its machine can die after any of them. The next leader must swap that very file to fence the dead one, so it can't go round the lock either.

## A restore forgets a job that waited through an outage

A job that gets 202 while the vault is away is only on the nodes' disks. Losing those leaves the same vault as if it had never been sent, so no restore can know of it.
Replying 503 to every job in an outage would make the reply true, and would take from each its place in the queue. The job has spent nothing, and its retry is an ordinary new one.
