# Projects

## The problem

An equal share among 2,000 analysts buys no study, and a limit reserves nothing. Beside `reporting`, [studies got 16.3% of their jobs](wide-charge.md#dividing-the-share).
A steward must be able to set budget aside for a team: on every shard or on none, and with no new way to pass a cap.

## The rule

A project has a range of days D, an amount R, and a wide amount W ≤ R. Its **reserve** is R on each day of D, and W on the other days that a wide claim on D can charge. On all of those days it also has W of the patient share.

Each shard keeps, for each of its days, what is left of each reserve. With `reserved` as their sum:

- **An ordinary claim** must keep `used + reserved ≤ cap`, and the same within the patient share. Shared tables are ordinary claims.
- **A project's claim** must be a member's, read only days of D, and fit in what is left of the reserve. It moves its cost from `reserved` to `used`, and a refund moves it back.
  It has no slice, passes no policy, and counts against no analyst's share or limit.
- **Every claim** is still checked against the cap and the patient share, by the same code as before.

## Why no cap is passed

A reserve is no spend, and `reserved` enters the check of a claim only to refuse it. So bounds A and B of [the wide charge](wide-charge.md) hold whatever happens to the reserves.
One place lowers a number because of them. With an allowance, a restore raises each day to its ceiling, **but no higher than the cap less what is reserved at the head.** Otherwise the write-off would take the reserve on one shard.
That is safe if the old epoch can release no more than that. It rests on three rules:

1. **No allowance covers a project's claim.** Its seed, and a yes to its hold, leave only once the vault has the entry. So the head knows of every answered job of a project.
2. **Budget that leaves a reserve unspent counts as exposed until the vault has that entry.** That happens when a project ends, and when a hold of an ended project is refunded. The day counts it as `returned`, and forgets that only once it is shipped.
3. **In an outage a claim leaves only while `used + reserved + returned ≤ cap`,** beside the bound of the ceiling.

Let r be a day's `reserved` at the head. Each part of r is later still reserved, or used by a project's claim that has not left, or in `returned`. So by rule 3, all that has left is at most cap − r.
A project's claim has no slice because a slice would move budget out of a reserve without raising `used`, which is a third way for rule 2 to miss.

## Why a reserve is never split

The catalog is the coordinator of a two-phase commit, and its log is the record.

1. A steward's entry creates the project as **pending**. Its ID is that entry's version.
2. A shard takes the reserve on all of its days, or on none, in the one entry in which it first passes that version. It never tries again, so a no is as final as a yes.
3. A node reads every shard of the reserve. With a vault, it takes only a reply that the vault has. One that is attached later first gets a state with the reserve. If all have the reserve it proposes **open**, and if one lacks it, **withdraw**. The catalog takes the first such entry.
   The node that took the request does this, and so does the catalog's leader, in case that node has gone.
4. A shard charges a project only while it is open. It drops the reserve when the catalog no longer lists the project as pending or open.

So a project opens only if every shard has its reserve in a log that any restore replays, and every other outcome frees it on all shards.
Each of these changes raises the dataset's settings version. So holds that were taken before a member left, or before the end, are not committed after the home has logged it, and the command waits until every home has.

| Loss | What becomes of a project |
|---|---|
| A restore with no allowance | Nothing. Its holds end as their homes say. |
| A restore with an allowance | The reserve stays. A hold of the project that was open at the head is written off, from the reserve. |
| A shard is restarted without its log | Its loaded days are spent, so the catalog ends every project whose reserve has days there, in the same entry. |
| A rollback with no vault loses charges | They are put back whatever is reserved. The cap binds, so the project may get less. |
| The catalog loses a project's creation or its end | The shards drop a reserve that it doesn't list, and take none twice. |

## Options that lost

| Option | Why not |
|---|---|
| A reserve as one long hold | A hold is all spent or all refunded, is ended by its home within a minute, and is written off by a restore. |
| A project as an analyst with a large weight | A weight promises nothing once others have spent the day, and a receipt would name no person. |
| A shard as the coordinator | The shards already follow the catalog in order, and the members must be there anyway. |
| Raising a reserve | It needs a second vote for one project. A second project does the same. |
| Counting returns among a slice's savings | They then came off the ceiling too, so a project's end stopped every job on a paced day in an outage. Seed 2 of the simulation found it. |

## Tests

The simulation catches six planted bugs within 30 seeds: a project that opens on one shard's yes or before the vault has its reserve, a refund that misses the reserve, a restore that writes the reserve off, a removed member's charge, and an allowance that covers a project's claim.
In 150 s it missed returns that are not counted, which `TestARestoreKeepsTheReservesAndCountsAllThatHasLeft` catches.

A second reader found that the equal share was still of the whole cap, so that one analyst could draw most of what the projects left. It is now of the rest.

[The scheduler's page](../docs/scheduler.md#projects) has what a reserve buys and what it costs reporting. With no project and no study, `reporting` answers 60.8% as before.

## What is left

- The ledger keeps no spend by member, so only an audit shows it. `ration usage` has one line for all projects.
- A reserve that is not spent is lost to others until the end, and so are the shared tables that it would have bought on those days.
