# One person has one history

## The problem

Testers of merges found four faults with one cause: a merge moved an ID's stored rows, and nothing else that belonged to it.

| What stayed behind | What happened |
|---|---|
| The days that counted against the old ID, but had no row any more | A renumbered patient had 8 kept days under a limit of 6, and lost 1.31 caps. |
| The old ID's delay in earning days | A renumbering of 50 patients at their limit dropped a visit of about half of them. |
| Which ID a row of a table of patients came under | A nightly `--correct` of the old ID overwrote the kept ID's row. |
| The same | A sender could not delete the row that it had sent under the old ID. |

## Kept days

**A merge brings the old ID's whole record of days to the kept ID, before any row moves.** The kept ID's bucket takes three steps:

1. It keeps the days of the moved rows that fit the limit, beside the kept ID's own marks.
2. It keeps the old ID's other kept days that still fit.
3. It marks the rest, and the old ID's doubted days, as doubted. Such a day counts against later rows, and gives no place to a row.

Steps 1 and 2 use the limit without the [delay](days-per-year.md#patients-in-step) that a patient's hash picks.

### Why the bounds hold

- **The kept ID's kept days obey the limit.** Every price relies on the limit without the delay, and steps 1 and 2 admit a day only under that.
- **Later loads keep it so,** though the record may now break the kept ID's delayed limit. `dayLimit.admit` caps a debt at the bucket's size.
  The true debt never passes that size, and the delayed one repays no faster. So by induction the capped, delayed debt is at least the true one.
- **A renumbering changes nothing.** The old ID's kept days obeyed the limit, so any part of them does. If the kept ID has no marks, they all pass.
  The person then has one record, as if they had always had one ID.
- **A merge gives no day back.** Every day that counted against either ID counts against the kept one. If the two records together break the limit,
  the person had two IDs at once, and the [bound for two IDs](merges.md#why-the-bounds-hold) applies to the past. No later day is kept until their debt allows it.
- **Nobody else's rows change,** and the lookup reads every run's record whoever is named. A kept ID that is new gets its number with draws from a seed of its own.

| Option | Why not |
|---|---|
| Mark all of the old ID's days as kept | A kept day always passes, so two full records would give one slot twice the days that prices allow. |
| Mark all of them as doubted | A doubted day passes only if it fits the kept ID's delayed limit, so a renumbering would still drop rows. |
| Store each patient's delay, and move it | A new stored field, and two IDs with rows still have two delays. |
| Count the emptied days before the moved rows | It drops stored rows and protects nobody, since jobs could read those rows until the merge. |

A node of release 0.6.0 could not apply this, so a merge waits until every node is upgraded. Erasures don't wait.

The old slot's record was never deleted. So repeating a pair that release 0.6.0 merged carries its days now. To do that twice changes nothing,
unless a reclaim has freed some of those days, which then count again.

### What a merge must still drop

Two IDs can together have more days or rows than one patient may. Every price assumes the limit, so keeping those rows would pass the cap.
Raising every price to cover two IDs would cost four times the ρ for all patients. So the rows are dropped, as they would have been under one ID,
and they count towards the bound on losses, which stops the merge beyond 2%. A dry run gives the number first.

## Which ID a row came under

A source still has one row of a person in a table of patients. Its key was the kept ID's hash. **A row that came under an old ID now has the number
of that ID's pair as its key.** The key with the higher rank wins.

An ID that was merged later ranks higher. But a pair may name an ID that is merged already, as 1→2 does after 2→3. Then 1 goes below all others,
and the IDs that were merged into it go with it, in their order. The log has each pair as it was stated.
So an ID always ranks below the one that its pair names, and no merge changes the order of two IDs that are one person's already. A bucket may therefore use the ranks of any later version of the catalog.

At first the key was itself the rank. [No fixed ranks can be right](bugs/chain-of-merges-misranks.md).

| The load | Its row's key is the stored one | It ranks higher | It ranks lower |
|---|---|---|---|
| Replaces the table | Replaces | Replaces | Replaces |
| `--correct` | Replaces | Replaces | Is left out |
| `--append` | Repeats | Replaces | Is left out |
| `--delete` | Removes | Removes, if it is the kept ID | Removes nothing |

Ranks decide only within a source. Among sources, [the one that was shown stays shown](bugs/merge-shows-another-sources-row.md).

No price depends on which row is shown, and each decision uses only that person's rows.

I first meant to keep a row for each ID, with the losers in reserve. A sender that moves to the kept ID and later deletes it would then bring the stale row back.

Release 0.6.0 did not record the ID, so a row under one of its old IDs still stands for the kept ID's.
To take such stored rows for the kept ID's own would silently ignore every correction from a sender who has only the old ID.

## Keys that include the ID

A key with the patient's ID differs between two IDs of one person, so a load that may repeat such a row stops. That search covered only the load's own days,
and a row that also moved to another day counted twice. It now covers the whole table, unless the key includes the day.
It reads only the segments' patients at first, and only if the load has a row of a merged person.
A load that replaces days has no other way to say that a row is new. So it stops only if a row outside its days also has the same values.

An append stops whatever the values, so a merged person's new visit 2 stops it if the other ID had a visit 2. That night is byte for byte one that brings the
old visit again, with its day and values corrected. To load it could count a visit twice, so the steward is asked.
A token's held load could not be accepted at all, and now takes `--repeats keep`. That waives only this search, so true repeats are still left out.

## What no fix can reach

| Fault | Why |
|---|---|
| A person under two IDs loses four times as much | Their rows are byte for byte those of two people. To price every patient as two would cost four times the ρ, and fail again at three IDs. A merge ends it for later jobs. |
| Two senders with no source use one ID for two people | Two such files are byte for byte one sender's files of two nights. Only the loader's user could differ, and stewards who take turns differ too, while two senders behind one steward don't. So asking by user would stop ordinary loads and miss the usual case. |
| Days that release 0.3.0 filled can lose one reserve more than the cap | Those answers are released, and [the migration has shown the sizes](reserve-for-sizes.md#what-is-left). Neither can be taken back. |
| A merge's days lose their rows if every copy of its parcel is lost | Any load's do. The parcel has as many copies, and is in the vault. |

These were reasoned, and not built.
