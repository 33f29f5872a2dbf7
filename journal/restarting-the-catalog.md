# Restarting a catalog with no vault

## The problem

A catalog that had lost most of its disks took no change again. Jobs went on, and no token could be revoked and no patient erased.

Every node has a copy, but it may lack the last changes. Let the lost nodes be cut off first. In one run they confirm a change, and in another none is sent. The survivors are the same in both, as [for a shard](what-no-node-can-know.md).

## No full repair is safe

In the first run, let the lost nodes also be most of a shard, load a new day and sell its cap. A repaired catalog that takes that load in the second run takes it in the first, with a fresh cap.
Nor can anything fence the old catalog. If its disks were only late, both could load the day. A wait changes neither case.

## Decision

`ration cluster restart-catalog` begins a new epoch from the nodes' copies, so that the cluster can be **wound down**. Its first change does three things.

| It | Because |
|---|---|
| Refuses, for good, any load that would create a day | Then it sells only days that the copies have. A shard that survived still meters those, and one that is restarted has them full. So no cap is sold twice, whatever was lost or comes back. |
| Revokes every operator, steward and source, and turns sign-on off | One may have been revoked in the lost changes, and was powerless while the catalog was frozen. Now every change needs a token that leads back to `ration user recover`, on a node's machine. |
| Reports a loss, with the time of the last known change | Only people can know which withdrawals to repeat. |

Local analysts' and auditors' tokens can do just what they could while it was frozen. Loaded days can be loaded again, since an erasure needs that where rows were lost too. Such a load may also fill a gap between them, unless that day's shard has been restarted: a shard that has its log meters the day in any history, and a later restart fills it. Days that only the lost changes had do not count against a patient's limit on days, as between two clusters.

It refuses unless every node is ready and has the same version, and no running shard has logged a later one. So no surviving change is dropped, and no version means two things.
Only the first node carries it out, so two orders can't make two catalogs. The change reaches a copy only from a durable replica, so an interruption leaves all or nothing.
If the old disks return with later changes, their nodes yield to the restarted history, which repeats their revocations as after a rollback.

| Option that lost | Why |
|---|---|
| Allow days after the restart's date | It rests on a clock, and on the old disks never returning. A new cluster takes those days as well. |
| Revoke every token | Hundreds of analysts would be shut out, and their waiting jobs cancelled, though the restart gives them nothing. |
| Take the order through the API | Its token may be one of those revoked. |
