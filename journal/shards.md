# One ledger shard against forty

## The question

Sharding by day spreads the budget, but 85% of jobs end on the newest day, so they all have one home whatever S is. What do more
shards buy? Both run through the same code, so there is no loser to remove.

## Speed

The standard mix on 200 one-core machines with 5 replicas, at c01c7fa, one run each:

| | 1 shard | 40 shards |
|---|---|---|
| 2,000 jobs/s: p99 of a week | 125 ms | 152 ms |
| p99 of 30 and 90 days | 126 ms | 251 ms |
| p99 of three years | 218 ms | 273 ms |
| Answered a second, of 9,000 | 4,799 | 5,731 |

On three nodes in 16 cores, the ledger alone held 22,700 jobs/s with one shard and 18,000 with forty (24d814f).

We expected forty to win clearly at the ceiling. They win by a fifth, because they take the index and 15% of the jobs off the hot
leader and give it holds to chase. Below the ceiling they only add a round of commits to most jobs.

## Availability

Calculated, not measured: 20,000 random sets of failed nodes out of 200, before any replacement, and the share of jobs that lack a
majority on one of their shards.

| Nodes down | 1 shard, any job | 40 shards, the mix | 40 shards, three years |
|---|---|---|---|
| 5 | 0.01% | 0.04% | 0.25% |
| 10 | 0.10% | 0.45% | 3.6% |
| 20 | 0.70% | 3.4% | 28% |

A job needs all its shards, so more shards can only lower its odds. What they change is the shape: one shard is rarely down, and then
for everyone.

## The choice

The default was one shard for every five nodes, and is now one. Forty remain right for an operator who wants stored answers spread
over all disks (11 million a year at about 2 KB is 22 GB on each of five nodes), or who fears a majority lost for good, which freezes
a fortieth of the days and not all of them.
