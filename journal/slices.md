# Slices

## The problem

Every job was charged to every row of its days. Under (10, 10⁻⁷) and 24 days a year, one cap answered 8.9% of 1,500 reporting jobs a day, though most of those jobs ask about one facility,
region or diagnosis, and tell nothing of any other row. Charging only the values that a job reads is the idea of Cohere (Küchler and others, 2024).

## The argument

It was written before the code, and is now in [the manual](../docs/privacy.md#slices).

## Holds that race with folds

A job's home pins the rows, and other shards count the claim. They hear of a load at different times.

| Race | What would go wrong | Rule |
|---|---|---|
| A shard has folded, and the home has not | The job reads old rows, and shares the new rows' counters. | A hold names the version that the home would pin. A shard refuses it if one of the job's days was folded since. |
| A shard holds, and then the home folds | The job reads new rows, and shares the old rows' counters. | The home's entry names the same version, and charges nothing if there was a fold since. The job goes round again. |
| A shard holds, folds, and then hears the outcome | A refund would lower the wrong counters, or none. | The fold keeps a copy of its days' counters until the last such hold has ended. |

The design kept an old generation until nothing could pin it. No shard can know that. Since an old generation takes no new claim here, only its open holds need it.

## Options for the counters

| Option | Why not |
|---|---|
| A counter for each value and day | 2.2 GB for one column of 74,000 codes over ten years. A refund searches all of it. |
| For each run of 28 days, ranges of values with 28 amounts each | One ten-year job on a new code adds 260 pieces of 224 bytes. A wide range then adds to every piece under it. |
| Ranges of values, each with steps over days | A point is cheap, but a wide range adds two steps to every piece: 2 MB a job once 74,000 codes are apart. |
| Merge neighbouring ranges once there are too many | A day's spend would depend on the order of holds and refunds, so no verifier could work it out from receipts. |
| **A binary tree over values, with only the nodes that charges name, and steps over days in each** | Chosen. A range touches a few nodes at its ends, and the root always has each day's largest counter. |

Only the last was built; the others' figures are calculated. After 30,000 charges of one to three years on Zipf-distributed codes, asking how much a slice saves takes 8 µs, and adding to it
127 µs, on a busy machine (`go test ./internal/slicing -bench Codes`). The first version built each node's steps in three new lists, and allocated 460 KB a charge after 100,000; it is now 33 KB after 30,000.

A book has three sets of counters: in use, spent, and each analyst's. I first hoped to do without the second. But a hold can raise no counter and later become spend that does, so "held" cannot be worked out from the
holds' costs, and spend must never seem to fall.

An analyst's own counters only serve their limit and their share. They are folded after claims with 2,048 ranges, which bounds their memory and can only overstate what the analyst spends later.

## Choosing a job's slice

- The slice is read from the very filters that the scan runs, `FILTER` clauses included. Of several columns the narrowest wins, as a part of its declared values.
- A job that costs under a millionth of a day's cap has none. Under a huge cap, counters would slow the ledger and save nothing.
- A count of patients with fewer groups than `rows_per_day` gets dearer on a slice. It takes one only if that is at least four times narrower than it is dearer.

The test of exact losses (`internal/query/slice_test.go`) first drew each row of a history at random, and caught neither a missing fold nor a late one in 15,000 histories. Those errors show only
when a day's rows are all alike before the load and all alike after it. Half of the histories are now like that, and all seven planted errors are caught.

## A second reading

The proof held, for each kind of measure, both kinds of noise and both units. An append keeps every stored row, and is refused on a lost day. Only a replacement restores such a day, and that folds it.

**On real processes.** Twenty analysts sent random counts, distinct counts, means, medians and variances to four shards, while days were appended and replaced and nodes were killed. A separate
script worked out each day's spend from the receipts and from its own list of loads. It agreed to the last digit with the budget API, with four analysts' own spend, and with both verifiers. So did 544 jobs
at or below the edge of a day's room, and all but two of their quotes. Those two came in one round, on an overloaded machine, and did not recur: one found no majority, and one promised room for 10⁻¹² too much.
On sampled days it also worked out what each of 504 possible rows lost, from the queries' conditions and the noises. None lost more than the day's spend.

**In the simulation.** Its model counts each answer against the rows that the answer pins. It caught a planted bug for each race above within three seeds. It also found a real one, in one seed of fifteen: a scheduling
pass read the counters, then replaced the balances with newer ones, and stopped its node on a negative hold. Both now come from one reply.

After that, 5 of 1,500 seeds failed, all of them runs with a vault. None overspent, and they are still open.

- In four, a job that fitted was kept waiting through a long outage of the vault. [Ceilings](ceilings.md) count sliced jobs at their whole cost, and that also holds back jobs with no slice.
- In one, the model objected to a dropped block after a shard was restarted with no vault. The job that needed it was charged before the restart, which forgets such jobs, so the model is probably wrong.

## The bounds on counters

An analyst's own counters are folded after their jobs' slices have had 2,048 ranges.

Each shard of the ledger also bounds the memory of its counters. In each run of 28 days, one analyst can name about
4,000 new values or short ranges, and all analysts together about 130,000. With jobs on up to 16 values, or on one range
of up to 512, one analyst can go on to about 26,000. An analyst's limits shrink as others fill the run.

A value counts as new whenever its days change. So 200 facilities, asked each day about the last 30 days, count as 5,600
in a run. Past the limit, the shard charges a job on the base if the full run is the last that it has of the job's days.
Jobs that follow the newest day therefore get their slices back in the next run.

The counters of all runs and datasets also keep to an eighth of the memory of the shard's leader, divided by the number
of shards, up to four. A new value takes about 440 bytes. Once half of that memory is in use, only jobs on up to 16
values, or on one range of up to 512, keep their slices, within the limit of 4,000. Once all is, every job is charged on
the base. More memory brings slices back, and so does loading old days again, which folds their counters.
