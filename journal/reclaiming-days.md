# Giving back days that no job has read

## The problem

A day on which a patient ever had a row counts against `days_per_year`, even once the row is gone, because a job may have read it. So three nights of misdated rows could crowd out the true ones for good,
though nobody had asked anything. A spend of zero at one moment proves nothing, since a shard that lags may still charge a job for the old rows.

## The rule

`ration dataset reclaim` names a range of days, and [needs a vault](regaining-loads.md#a-reclaim-needs-a-vault). For a state of the catalog, *V*, the node does this:

1. It waits until every shard that can be home to a job on those days has logged *V*. Each of them then ships an entry, so that no restore takes it back to before *V*.
2. It reads the days' settled balances, and refuses unless nothing is spent, held or written off on any. It also refuses if the cluster has lost records that may hide spend, as a deletion of the dataset does.
3. It commits a load of the kind `Reclaim`, which the catalog takes only directly after the loads of *V*.

Each bucket then sets its record of those days to the patients who have a row there at *V*, in any table. It leaves alone a day whose rows or record are lost, and all doubted days.

## Why it is safe

The proof for [many jobs](../docs/privacy.md#many-jobs) needs two things of the record.

| Need | Why it holds |
|---|---|
| Each job's rows obey the limit on days, on which its price rests. | The record always obeys the limit, and always has every day on which the patient has a row. Taking days out keeps the first, and the bucket keeps the second. |
| Every day on which some job read a patient's row stays in the record. | A job that pins a state before *V* was charged before step 1 ended. It had held or charged each of its days by then, so step 2 sees it. Any other job pins *V* or later. A row that it reads is either there at *V*, and its day stays, or comes later, and is recorded afresh. |

So a patient's loss to jobs is still at most the spend of the days in their final record. Shared tables are bought by jobs, so a day with one has spend and is refused.

Which days are given back follows from the steward's request and the ledger, and from no row. What a patient gets back follows from their own rows. The reply has no count.

[The reserve for sizes](../docs/privacy.md#sizes) is paid by loads, which a reclaim doesn't undo. Its *k* is therefore the most days that the patient has had at one time, and 1 at least. That obeys the limit too, over
the span of all rows that were loaded, misdated ones included. So both shares of the cap hold.

## Options

| Option | Why not |
|---|---|
| The load that removes the rows also frees their days | A job can be charged for those rows between the reading of the ledger and the load's taking effect. |
| A load reclaims by itself if it would drop rows | One patient's dropped row would then change which rows of the others are kept. |
| Every load that may remove rows reclaims afterwards | It doubles the catalog's entries for a night's feeds, and reads every table's rows of their days. |
| Give back a day that a job has read | The patient's loss would pass the cap: they were in that answer, and would be in another day's too. |

## A second reading

The argument held against the code for jobs that pin a state before *V*, at *V* and after it, for holds in doubt, and for a second reclaim. A sliced job always charges its time on the base, so it shows as spend.
A patient who is left with no kept day has still lost one reserve.
