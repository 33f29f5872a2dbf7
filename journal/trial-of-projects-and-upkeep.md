# A trial of projects and upkeep

A tester who wrote none of the product read each argument, and then used each feature from the manual.

## Leads from before

| Lead | Finding |
|---|---|
| With loads that replace, a replay found a day's spend above the sum of its answers. | The ledger was right. The replay's checker knew nothing of folds, and failed in the first night that was tried. It now takes the folds from an audit export, and each job's place among them from its receipt. Three nights on one to three shards then agreed. A job whose outcome is unknown now counts at its whole cost in the upper bound. |
| Does the yearly limit on rows hold when lost days are loaded again? | Yes, in 400 random histories with three losses each. A load counts the rows that are stored now, so restored rows get only the room that others have left. |
| `TestOnlyTheFirstScanOfALoadWaits` failed by chance. | The test was wrong, in 7 of 1,800 runs. It drew one of three kinds of scan each time, and one kind doesn't warm the patients' planes for the others. It now tries each kind in turn. |
| [Derived slabs](derived-slabs.md) and [steady scatters](steady-scatters.md) had no second reader. | No fault was found, by reading the arguments beside the code. No time was measured again. |

## What reading the arguments found

Most were read before their code had landed, so these faults never reached a user. Each was sent as a history, and none was run.

| Feature | The history that broke it |
|---|---|
| [Projects](projects.md) | A project ends during an outage under the allowance `unlocked`, which records no savings. Others spend its reserve, and a restore brings that back. |
| [Merges](merges.md) | A key that includes the patient's ID no longer matches a moved row. An opt-out that commits just after a merge erases the empty ID. |
| [Three stores](three-stores.md) | A store is emptied again while it is revived, and then gets a sound label. A store's backup brings erased rows back. |
| [Even scans](even-scans.md) | The delay has a gamma distribution, so a whole tile at a quarter of the jitter loses 1.15 times the price. A patient has many rows on the segment's unpaid days. |
| `CURRENT_DATE` and open ends | A retry's earlier home lies outside its new range. A node that has missed a load ends the range a day early. |

## What use found

All ran on local clusters, mostly of three nodes and two shards with a vault. Trials that needed exact values had a huge cap, and the others the real one.

| Fault | Evidence | State |
|---|---|---|
| **A regression called a covariate harmless** if its declared range was far wider than its values. | With `cost` from 0 to 50,000, 0 of 12 intervals held R's value at ρ = 0.05. | Mended: 64 of 64 hold it, or are NULL. Just above the cost at which a narrow number stops being NULL, its coefficient can be 5% to 20% low. |
| **A build's time showed its work** within its allowance, if other goroutines were runnable. | 10, 40 and 70 ms of work took 123, 129 and 136 ms. | Mended: 136, 144 and 136 ms on a busier machine, with equal minima |
| **Any later load ended the guard on half a folder,** and the status was healthy meanwhile. | One row of a new day let a join of new and stale tables be answered. | Mended |
| **Removing a node stopped a vault of three slow stores.** All nodes wrote the new key's ring at once, as rival proposers. | Jobs waited 29 s on an overloaded machine. | Mended: one node writes first, and pauses follow a round's time. |
| Both verifiers rejected a file of replies that had one to `CREATE VIEW`. | | Mended |
| One analyst could draw 72% of what projects had left, while shown a share of 25%. | | Mended |
| A project's view showed a hidden column's value to a member. | | Mended |
| A refused `vault stores` left a label that refused the corrected command. | | Mended |

| What was tried | Result |
|---|---|
| Six racing projects, and an outage and a restore under two allowances | No reserve was split. The released answers came to 98% and 90% of the cap. |
| About 200 random steps of merges, erasures, loads under old IDs, races, kills and restores, against a model | Every count agreed. |
| Three stores: old, emptied, damaged, copied, grown and replaced, with restores | Spend and retries were the same. |
| Spares, fewer replicas and two dead nodes, under load with no vault | About 1,800 retries had the same bytes. |
| 900 random conditions on dates and times, in three zones, beside PostgreSQL | 400 ran and agreed. The others were refused. |
| 2,315 even scans beside DuckDB, in a build that forced them | All agreed. |
| 960 cohort jobs with [marks](marks.md), across loads and erasures, beside DuckDB | All agreed. |
| An upgrade from 0.5.0, node by node | Retries and reuse held at each step. |

Three stores were tried as folders only, and `disk vouch --all` and the console not at all.

## A loss in the simulation of segments

One storm ended with rows that no node had. When it adds a node, it also asks for 0 to 4 replicas in a raw entry, and the catalog used to ignore a lower number.
Once replicas could be lowered, only the command refused fewer than three. So some storms ran on one copy, and then lost a disk. Three of 43 failed, each after a time at one replica.
The catalog itself now never lowers the number below three. The storm is unchanged, and so also lowers four replicas to three. None of 74 then failed.
