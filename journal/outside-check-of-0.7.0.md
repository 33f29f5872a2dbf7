# The check of 0.7.0 from outside

Two testers who wrote none of the product recorded clients' requests under faults, and checked the record against the promises. The first wrote `bench/record`, for what [the last check](outside-check-of-0.6.0.md) left out.
The second reviewed both checkers, added traffic and faults for [vetoes](vetoes.md) and [intents](intents.md), and made the runs below.

## Running it

As root, with `minio` and a Python with psycopg2 on `PATH`, run these two lines side by side:

    PORT=3000 bench/record/run none fraction
    PORT=3400 bench/record/run unlocked; bench/outside/run --port 3900 --seconds 120

That takes about 25 minutes on four cores, 11 GB of memory and 4 GB of disk. Each command builds the checkout, and exits with 1 if a rule broke or the checker missed a doctored record.
Clocks are moved in each node's own copy of the kernel's `clock_gettime`, on x86-64 Linux. Elsewhere, give `deep.py` the option `--without clocks`.

| Round of `bench/record`, on 12 nodes and 12 shards | Besides random faults |
|---|---|
| `none` | A shard logs charges that it can't ship, and falls silent for 40 s. Shards lose two disks, and are restored under load. Nodes are replaced. |
| `unlocked` | With that allowance, the vault is away for 320 s. |
| `fraction` | With an allowance of 0.002, the vault is twice away, once in a partition. Nodes are replaced. |

The random faults are kills, pauses, partitions, power cuts that drop unsynced writes, jumps of the date, and a slow or absent vault. Each round ends with both verifiers, the loss of every disk, a restore, and both verifiers again.
The traffic has access rules, sources and held loads, spans, updates of a schema, three regressions whose values are checked, and jobs that wait five minutes for budget.
Half of the IDs are self-chosen, and half are bound as generated ones are. Pairs of requests race for one ID, also across a partition. No clock of promises 2 and 5 is stopped.

`bench/outside` has six nodes, four shards and three stores. It adds PostgreSQL's protocol, free answers, projects, wide charges, views, erasures, merges and rollbacks.

## The runs

Every run is listed. Mostly two or three ran at once on four cores, so nodes were often starved, and paid for only a few jobs a second.

| Commit | Round | Answers | Identical retries | Result |
|---|---|---|---|---|
| e5bbedae | `none`, with the first tester's traffic | 1,045 | 2,524 | No rule broken |
| e5bbedae | `bench/outside`, seed 11, with bound IDs only | 3,392 | 11,348 | No rule broken |
| e5bbedae | `none` | 925 | 2,106 | 10 IDs that no request got |
| e5bbedae | `unlocked` | 1,373 | 3,056 | 21 IDs that two requests got, and 1 that none got |
| e5bbedae | `fraction` | 1,214 | 2,629 | 5 IDs that two requests got |
| 393ba15a | `bench/outside`, seed 12 | 1,298 | 4,113 | No rule broken |
| 393ba15a | `bench/outside`, seed 13, with partitions of 40 s | 1,144 | 3,448 | No rule broken |
| 393ba15a | The recorder and checker of 0.6.0's testers, unchanged, on 10 shards | 986 | Not counted | No rule broken |
| 393ba15a | `none` | 1,203 | 454 | **Did not finish,** so it has no audit and no restore. 9 IDs that no request got |
| 9063ed5e | `none`, with no node replaced | 1,228 | 2,912 | 6 IDs that no request got |

The unfinished round was the harness's fault. Its nodes' `peers` name a node before it is added, so a `cluster add` that was repeated after a pause was refused for good. The harness now removes such a node, but no run has taken that path.

Each finished round of `bench/record` also doctored its record in 26 ways (23 in the first), and each of `bench/outside` in 44 (42 in the first). The rules caught all.

## What it found

No run had a day over its cap, a lost or doubled charge, a retry with other bytes, a wrong value, a lost load or an answer without access.
The longest hold was seen for 16 s. The longest wait of a job that fitted was 272 s, through a row of faults that kept taking its home's majority.

- **Two requests got one ID** only in a partition during an outage of the vault, with an allowance. That is [a known issue](../README.md#analysts-budget-and-interests). With no allowance it never happened.
- **Two requests that raced for an ID in a fault could both get 409 for good,** which [is known](bugs/id-names-two-requests.md) and costs nothing. The message said that the other request has an answer, which [is mended](bugs/two-requests-both-get-409.md).
- **A refused request can hide a paid job from the list,** which is new. The job has a self-chosen ID and is paid while its index is down. Its home then goes down, and another request under that ID gets 503, but leaves its claim at the index.
  `Unlisted` drops an intent if the index has any claim of its ID. The list does warn that it may be incomplete, so no rule broke. A script on nine nodes showed it twice, and passed without the second request.
  A later list in that round showed the ID twice, probably for a refused request's claim whose home was down.
- The first tester, at 2a3c9f8f, found that [one wrong clock ended a project](bugs/wrong-clock-ends-a-project.md), and saw a hold of 44 s. Neither came back.

## The last check

A third tester repeated all four rounds at 5fd70e6c, with new seeds. **No rule broke.**

| Round and seed | Answers | Identical retries | Known cases of IDs |
|---|---|---|---|
| `none`, 759677 | 1,363 | 3,006 | 3 that no request got |
| `unlocked`, 651615 | 2,539 | 6,745 | None |
| `fraction`, 695615 | 1,612 | 3,906 | 6 that no request got, and 7 that two got |
| `bench/outside`, 21 | 2,080 | 6,883 | Not counted |

The longest hold was seen for 11 s, and the longest wait of a job that fitted was 82 s. But `none` had a gap of 87 s between two readings of holds.
The rules caught every doctored record but one of `unlocked`, which was no fraud: it forgot a load that no job had followed. It now forgets an earlier one, and is caught. No rule changed.

Scripts aimed at that commit found [two more faults of intents](bugs/faults-of-intents.md#what-those-fixes-left). The ID that paid twice did so in two runs of two, and in neither of two at 889ca744. The rounds were not repeated there.
The other fault is open, and 5fd70e6c caused it: that commit answered 16 of 60 jobs in 305 s, and the one before it all in 72 s, in one full run each. The timing of votes was only read.

## Rules that were loosened

| The rule let pass | Verdict |
|---|---|
| Any job that paid up to 20 or 100 last digits less than it asked | Too wide. Only regressions do, by 8 or 9, and only they now may. |
| Any sign-in that was refused with `catalog_stale` | Too wide. It now passes only during a fault. |
| Any hold during a partition | Out of date since vetoes, and removed |
| Refusals of jobs that might have a wide charge | Wrong, and `waits.py` had already replaced it |
| A restore with `--without-store`, if its episode had lost a store | Right, since the manual demands it. But such a restore does not test that flag's own risk. |
| An answer that ignores loads of other days and tables | Right: those can't change it. |
| A wait under the huge cap is judged without looking at what is unlocked | Stricter, in fact |
| The two known cases of IDs above, after they had fired | Each passes only with its stated faults, and the summary counts them. |

## What it does not check

- **No record of replies can show** privacy, timing, encryption or speed at scale.
- **A round is too short for** fairness over hourly steps, and for the scrubs.
- **It has no traffic for** sign-on, expiring tokens, files, OMOP, the limits on a patient, a new year's spans, retiring, buying shared tables, the clients or overload. Only PostgreSQL's queries have IDs that Ration itself generated.
- **It has no fault for** clusters with no vault, upgrades, spares, or full and slow disks. Its restores with an allowance follow a calm end, so they forget no answered job.
- **Holds are read once a second, but faults left gaps of up to 22 s.** So a hold of 31 s could be missed. Only a few holds ended while their home was away, and nothing shows whether a charge was voided.
