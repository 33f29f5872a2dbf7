# Prices that people can read

## The problem

A quote said `ρ = 0.000570509868`, and nothing said whether that was much. A request for ± 5 was offered a ρ, which the analyst had to turn back
into an error by trial. A slice appeared only in a receipt, as value numbers. A steward saw that a day was full, and not which value had filled it.

## Where a job's price goes

A share changes when an analyst is added, and a job's reply must be the same on every retry. So the price cannot be in the reply.

| Option | Result |
|---|---|
| Clients work it out from the receipt, the schema and the budget | Three clients would each spell slices, and fetch 74,000 codes to name one. |
| Clients ask for a quote of the same request | It reads every shard of the job, and a job of an earlier release would be given today's price and slice. |
| `GET /v1/prices/{id}`, from the stored claim and the catalog | Chosen. It is one lookup. The command waits 2 s for it at most, and prints the answer in any case. |

## The hint about GROUP BY

"All values cost the same" is false if there would be too many groups, or if a patient could then be counted in more cells. So the planner
plans the query again, with the column in `GROUP BY` and without the conditions on it. The hint appears only if cost and noise are within 2%.
They are not equal, since a job without a slice spends more on time: 0.000576 against 0.000571 for a week's count within ± 100.

## Offers

Cost goes roughly as 1/error², but not exactly. On the demo's data ± 100 costs 0.000571, so ± 5 should cost 0.228, and it costs 0.121, since Laplace noise
is cheaper there. So the formula only gives the first guess of a search among numbers of three digits, and each step is a real plan. An offer is
kept only if its plan is within what fits both in all and on the base, because a very cheap job loses its slice.

## The budget by slice

Sending a column's counters to the asking node is unbounded. Instead each leader searches its tree best first, and returns 32 peaks for one column and 364 days.
With 296,000 charges on 74,000 codes over ten years, one such read takes 1.3 ms (`BenchmarkFullest`). These reads join the queue of long reads, which a leader
serves 4 ms apart. The merged list ends at the highest point at which any reply was cut short, so every amount in it is exact.

## What analysts learn of each other

Counters follow from requests and not from rows, so they tell nothing of patients. They do tell which values analysts ask about. So only stewards and
auditors can list them. Under the reuse policies `own` and `off`, a quote or an offer is worked out without counters, as if the days had just been
folded. It then depends only on day totals, which every analyst can read, and may understate the room.

That does not close everything. The ledger must judge a submitted job by the true counters, and its verdict shows how full the job's slice is. Taking the amount out of
the message would not help, since a refusal is free and its threshold can be found by halving. Only charging such datasets without slices would
close it, at the price of all that slices gain. That was not done, and it is a known issue.
