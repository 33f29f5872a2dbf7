# Checking release 0.6.0 from outside

A model that wrote none of the product listed the promises from the brief and the manual. It then recorded what clients sent and got while nodes and
stores failed, and checked that record. To repeat the check, run `bench/outside/run --rounds 2`. It takes its way of starting nodes and cutting links from `test/together`. The traffic, the faults and the rules are its own.

## How it works

- **The cluster** comes from `ration init`: six nodes in three zones, four shards, no allowance, and three stores. Even seeds have two MinIO processes and a folder. Odd seeds have three, behind a proxy for each node.
- **Two datasets** get the same traffic. `real` has the cap (10, 10⁻⁷), a patient share of a half and paced unlocking, and its newest days run out. `exact` has a cap of ρ = 10⁶.
- **Twenty analysts** ask scans, cohort queries in lanes and three statistics, over HTTP and PostgreSQL's protocol. They retry, hang up, cancel, and send one ID to three nodes at once.
- **Stewards** meanwhile load folders, replace, append, correct and delete rows, merge and erase patients, replace views and tokens, and open, change and end projects.
- **In each episode, nodes and stores fail at once.** Nodes and zones are killed, paused, restarted, cut off, emptied or rolled back, or some or all Raft groups are restored. Stores are killed, paused, cut off, emptied, rolled back or replaced, or two are away.
- **Every round ends** by reading every job and balance, losing every disk, restoring while a store is down, and reading them all again.

The rule for values trusts no receipt. It asks whether some state of the rows explains an answer, among those that the recorder's clock allows between the job's first request and its reply.
Patients come in families of twenty equal ones, so the smallest change is larger than the noise.

The rule for promise 5 works out each day's room from the ledger's export, as it stood 30 seconds after a job was refused. A job with a wide charge needs room on every day within a year of its own, and in the patient share.
The job's price comes from the cluster, and must be one that the manual allows. In seed 32, 66 of the 152 refused wide jobs had room on their own days, and none on all days. At half their prices, 22 of all 400 refused jobs would have fitted, so the rule is not idle.

## The promises

Each round also doctors its record in 42 ways, at least one for each row, and fails unless the row's rule notices.

| Promise | From | Rule |
|---|---|---|
| Held and spent budget never pass what is unlocked, or the cap. Wide charges keep to the patient share. | Brief 1, steward.md | `over_cap` |
| Spend never falls, through any node or restore. | promises.md | `spend_fell` |
| Both verifiers accept the ledger, with every answer and earlier exports. A drill passes, and each erasure ends. | Brief 1, vault.md, erasure.md | `verdict` |
| A job is charged on all of its shards or on none, once, and only if it has an answer. | Brief 2 and 3 | `charges_differ` |
| A day has spent just what its charges come to, with slices, folds and wide parts. A restore costs nothing. | auditor.md, recovery.md | `spend_differs` |
| An abandoned hold ends within 30 seconds. | Brief 2 | `hold_outlived` |
| An answer's charge is in every later balance. | Brief 3 | `released_uncharged` |
| A retry gets the same bytes, a final state is the last, and an ID takes no other request. | Brief 3, api.md | `retry_differs` |
| No node denies a job that has ended. Every job ends, and every answer is listed once. | promises.md | `job_lost` |
| A minority grants nothing. | Brief 4 | `minority_granted` |
| Every wait and refusal has a reason. | Brief 4 and 5 | `no_reason` |
| A job that fits runs within five minutes and is not refused, also with a wide charge or on a project's reserve. | Brief 5, steward.md | `starved` |
| A job is cancelled only for a stated cause, and doesn't expire early. | promises.md | `ended_wrongly` |
| A job pays what it asked to, from the budget that it named. | promises.md | `wrong_charge` |
| An answer is right for the rows at its charge. Loads, merges and erasures bind once confirmed, and outlast restores. No job sees half a folder. A free answer predates no load of what it reads, and says so if it predates an erasure. | promises.md, loading.md, erasure.md | `wrong_value` |
| Intervals cover 95% of the time under the real cap. | analyst.md | `intervals_miss` |
| No noisy cell under the real cap has an interval of no width. | statistics.md | `false_certainty` |
| A new job reads a view's newest definition, an analyst's or a project's. | views.md | `wrong_view` |
| Both doors show the same rows, and a repeated PostgreSQL query pays once. | postgres.md | `doors_differ` |
| A node closes a PostgreSQL connection only by stopping. | postgres.md | `connection_closed` |
| A project pays only for its members, and only while it is open. | steward.md | `not_a_member` |
| A project keeps to its reserve, shows just what is left, and loses none of it to others. | steward.md | `over_reserve` |
| No analyst passes a limit. | steward.md | `over_limit` |
| A revoked token is served no job, and a good one is never denied. | operator.md | `revoked_served` |
| The security log has every read of a job since the last lost disk, and no token. | access.md | `security_log` |

**Two rules ask less than the brief,** as the README's known issues do. A hold's 30 seconds, and a job's five minutes, leave out the time in which a shard has no majority or the vault is away.

**These promises were not checked:** scale, the fairness of the order of waiting jobs, the privacy proof and what time shows, rules of access and sign-on, floods, sources' tokens and held loads, limits that drop rows,
spans and vocabularies, updates of a schema, allowances, spares and changes of membership, power cuts, wrong clocks and upgrades. `test/together` and [the other tests](../docs/promises.md) have most of those.
A regression's values were not compared with the rows. Refusals through PostgreSQL's protocol are not judged by `starved`. Nor are jobs whose own patience of 3 to 20 seconds ran out.
No job was seen to wait five minutes, so only doctored records have tried that half of the rule. Ten still waited when all budget was unlocked, and none of them fitted.

## The runs

Every run is listed, and none was repeated to make it pass. Each had four cores of a busy machine, and paid for 10 to 20 jobs a second. Faults lasted under 40 seconds, except in seed 14:

    bench/outside/run --seed 14 --seconds 280 --shortest 305 --longest 305 --episodes cut_zone+replace_store

### With today's rules

| Seed | Commit | Episodes, besides the last restore | Jobs | Exact answers checked | Equal retries | Refusals judged, and wide ones | Result |
|---|---|---|---|---|---|---|---|
| 14 | 9656c0e8 | A zone cut off and a store lost, for five minutes | 9,566 | 5,338 | 23,266 | None: it recorded no prices or closed connections | **Finding 3** |
| 21 | 9656c0e8 | All machines rolled back and restored, with a store emptied, and with one killed. Pauses, a split and restarts, with links to stores cut. | 3,149 | 1,810 | 8,956 | 55, 13 | **Finding 3** |
| 32 | 4d49bb42 | Kills with a store emptied. Some groups restored, zones pausing and nodes rolled back, each with a store replaced. A pause with two stores away. | 5,274 | 2,700 | 14,068 | 400, 152 | **Finding 3** |
| 47 | 5a7ce894 | Three kinds of restore, with a store emptied, rolled back or cut off. Restarts with a store paused. Disks emptied and a zone cut off, with two stores away. | 4,175 | 2,286 | 11,285 | 181, 84 | **Finding 3** |
| 14 | a86022c5 | The five minutes again, after finding 3 was mended | 9,225 | 5,221 | 22,304 | 748, 248 | No rule broken |
| 58 | 3fd93616 | All nodes killed, and some paused, with a store emptied. A zone cut off with a store rolled back. A kill with a store replaced. | 5,219 | 3,085 | 14,572 | 197, 49 | No rule broken |
| 69 | d8196e9a | Three whole restores, one with a store emptied and one with a store paused. Disks emptied with links to stores cut. Zones pausing. A split. A rollback with two stores away. | 4,162 | 2,320 | 11,579 | 147, 80 | No rule broken |
| 76 | c15c83e9 | Restarts, a rollback, a whole restore and all nodes killed, each with a store replaced. A whole restore with a store killed. | 5,460 | 3,182 | 15,566 | 177, 34 | No rule broken |

The first run passed the earlier rules, and its record was then checked with these.
Through the five minutes, the longest gap between two paid answers was 1.8 s in the first run and 3.2 s in the second. The cluster was healthy 49 s after each.

### With the earlier rules

These did not judge wide jobs for promise 5, cells that were cut at 0, or closed connections. The machine was far busier. A first try at seed 14 was stopped before its record was checked.

| Seed | Commit | Episodes, besides the last restore | Jobs | Exact answers checked | Equal retries | Result |
|---|---|---|---|---|---|---|
| 2 | Before cacd0b39 | A store killed. Zones pausing in turn. Nodes and a store rolled back. | 2,285 | 1,225 | 6,790 | Finding 1 |
| 3 | cacd0b39 | Zones pausing with a store paused, and with one rolled back. A split, with links to stores cut. | 2,927 | 1,152 | 1,497 | Stopped, see below |
| 4 | cacd0b39 | Zones pausing, and then a whole restore, each with a store rolled back | 2,329 | 1,232 | 4,338 | Stopped with seed 3 |
| 5 | 4189fb5d | All nodes killed with a store rolled back. Pauses with stores cut off or killed. Restarts with a store emptied. | 2,723 | 1,443 | 7,653 | No promise broken |
| 8 | e898ec15 | Some groups restored with a store paused. A zone cut off with a store replaced. Disks emptied with two stores away. All machines rolled back and restored, with a store emptied. | 3,301 | 1,160 | 1,708 | **Not healthy in time,** see below |
| 12 | 8e0750d8 | Seed 8's last episode again. A split with a store rolled back. Nodes rolled back, and emptied, each with a store replaced. | 4,664 | 2,645 | 12,441 | Finding 2 |

Apart from finding 3, no run of either table had a wrong value. None had a day over its cap, a lost or doubled charge, or two answers to one job. Seeds 3, 4 and 8 did not reach the last restore, so only their replies and balances were checked.

## The findings

1. **A query under a project that its analyst is not in closed the PostgreSQL connection.** psycopg2 showed only a lost connection, which the manual says to answer by sending the query again. It is now an error, 42501.
   It was found by reading the record's errors, and `connection_closed` now looks for it.
2. **A project with `--wide-rho 0` refused a member's long count of patients with a false reason:** that the project had ended, or that they were no longer in it. Nothing was charged. `not_a_member` finds it. 807bf16d changed that reason, and the rule has not fired since.
3. **A statistic whose noise pushed it out of range got too narrow an interval.** `at_risk` was 0 in [0, 0] where the truth was 40, and 0 in [0, 6] where it was 80. `person_years` had [0, 0], and a `survival` had [1, 1]
   between two steps with wide intervals. One to five answers in a run had it. Since 97a14dbe, the interval lies about the value that is shown.

**Seed 8 was not healthy within five minutes of its last episode,** while the machine's load average passed 900. The status kept saying that one store or another had yet to get some files. At a load near 250 that episode healed in 9 seconds, in seed 12.
So overload is the likely cause, but that is not proven.

## Where the checker was wrong

These rules were changed after they had fired. A second model read this table, and found that it hides no loss.

| It took for a fault | Why it is none |
|---|---|
| A cluster that was never healthy between episodes, in seed 3 | With an erasure every few seconds, some node always waits for a merge or hands over answers. The wait for health now passes over those two problems. |
| A charge of 2.999999999999 for a job of 3 | A wide charge is worked out from the noise's price, which can be one last digit under the offer. |
| A refusal of a job whose own days had room | Its wide charge met a full day that it did not read. The rule now looks at every day of that charge. |
| Nodes that refilled an "unmounted" store | The rig had only renamed the folder. After a real unmount, they wrote nothing to the mount point and called the store `down`. |

Two more were slips of the recorder: a project and an analyst with one name, and the charges of jobs on one shard, which share the sequence 0.

**One such change was itself wrong.** A curve's `at_risk` of 0 in [0, 0], where the truth was 60, was first excused as a cut at 0. That hid finding 3, and the excuse is gone.

The doctored wait of six minutes went unnoticed twice. In seed 21, the new rule took the huge cap for locked. In seed 32, the doctored job's client had hung up, so its wait came to under five minutes. Both were mended, and those records checked again.
A restore now needs all three stores, so the check gives `--without-store` for a store that its episode has killed, emptied, rolled back or replaced.

## Installs and upgrades

The first two passed at 3fd93616. The last two ran at 9656c0e8 and at 4b064365.

| Check | Result |
|---|---|
| `go test ./test/install` | The program from a git URL and from the package each ran the study of `docs/omop.md`, on three nodes with a vault. The Python client repeated it, from its wheel and from a git URL. |
| `go test ./test/upgrade` | Folders of 0.1.0 to 0.5.0 opened, with the same bytes for retries. So did the vaults of 0.4.0 and 0.5.0, the only releases that had one. The archives of 0.5.0 were written after its last change of code. |
| `bench/upgrade` from da5665f5 | 7,846 jobs ran through the upgrade of one shard with no vault, and 3,756 with three shards and a vault. Each was charged once and kept its bytes, and the slowest took 0.2 s. At 3fd93616, the second kind had 6,299 jobs, and the slowest took 2.3 s. |
| The help of 0.5.0 against today's | All 75 commands and their flags remain, with the same stated defaults. |
| `test/clients` of 0.5.0, with that release's manual and clients, against today's program | 16 of 19 tests passed. The other three passed after two steps from the changelog: `--no-vault` for `ration init`, and `ration source declare`. The manual's `bash` blocks were not run. |
