# The final check of release 0.5.0

Models that wrote none of the product recorded what clients send and get while nodes fail under load, and checked that record against the promises. Another read the checker and added probes.
**The checker and the probes are not in this repository.** These runs used commit 742772c6, which has the last fix. Each ran once, on real processes on one machine.

## The runs

| Cluster | Jobs | Answers compared with the rows | Identical retries | Loads, erasures and retirements | Faults | Rules broken |
|---|---|---|---|---|---|---|
| Five nodes with no vault | 3,313 | 2,181 | 3,771 | 256 | 19 | None |
| Five, with a vault and four restores | 2,849 | 1,833 | 2,892 | 228 | 13 | **Two** |
| Three, with an allowance and a restore | 554 | 422 | 650 | 87 | 5 | None |
| Three with no vault | 503 | 432 | 686 | 59 | 4 | None |
| Five that split for 40 s, replace a node, attach a vault and add replicas | 1,738 | 1,218 | 1,855 | 131 | 5 | None |

The faults include kills, pauses, partitions, power cuts, and full, hung, damaged, empty and rolled-back disks, and outages of the vault and restores. None lasted a minute.

| Other checks | Result |
|---|---|
| 28 errors planted in a record | All caught |
| 61 direct probes, of which 42 are new, and two scripts of mended bugs | All passed |
| Ten upgrades: the data of all four releases, the vault of 0.4.0, and rolling upgrades under load | All passed |

Some new probes were wrong at first, and were corrected before these runs. Three of those now ask less: an answer about an earlier day may quote the earlier bound on losses, an erasure need replace only files of rows, and `12,5` may load as 12.5 under `--decimal-mark point`.

## The two broken rules

No answer was wrong, and no confirmed row or released answer's charge was lost. Just before, the same runs broke no rule on a build that differed only in how a closed PostgreSQL connection's job is cancelled.

- **A day's spend fell,** in 1 of 10,605 balances of days. [A script repeats that](bugs/spend-falls-in-a-restore.md).
- **Two of 104 cancelled jobs had no listed reason.** Both began to wait in an outage of the vault, while a rule waited that hid a column which they don't read. A restore followed. The likely cause is [a charge that is logged together with the withdrawal](access.md#a-withdrawal-binds). Three scripts with no restore did not repeat it, in five runs each.

## The five promises

A [known issue](../README.md#known-issues) is still a broken promise.

| Promise | In these runs | Result |
|---|---|---|
| 1. No block passes its cap, and an audit confirms it | Held | **Broken** by a known rollback with no vault, or with an allowance |
| 2. A reservation is all or nothing, and an abandoned one returns within 30 seconds | **Broken:** a hold was seen at an age of 41 s in the cluster that split. All ended. | **Broken** while a job's home has no majority or the vault is away, and by [a restore](bugs/restore-spends-an-abandoned-hold.md) |
| 3. No answer leaves before its charge is durable, and a retry gets the same answer free | Held | **Broken** by known rollbacks and lost disks with no vault. One ID can also pay for two requests across a partition. |
| 4. A minority grants nothing, and says why | Held | Held, with majorities counted for each shard |
| 5. A job that fits runs within five minutes, and one that waits is told why | Held, but no fault lasted that long | **Broken** while a day's rows or the vault are out of reach, after a boot with a bare majority, and by the other known waits |

## What the checker excuses

| Excuse | Verdict |
|---|---|
| A restore makes a hold spend, or writes it off | **It hides a broken promise,** which is now [a known issue](bugs/restore-spends-an-abandoned-hold.md). |
| A restore forgets a wait or a refusal from an outage | Sound for a wait. For a refusal **it hides a broken promise,** which is now [a known issue](bugs/restore-forgets-a-refusal.md). |
| With an allowance, a restored day need only have spent at least its answers' cost | Sound for the cap. Too large a write-off would pass. |
| One unbound ID names two requests | A known issue. The excuse is too wide, since any fault will do for it. These runs never used it. |
| A list of jobs says that it is incomplete | A known issue |
| A revoked user's answer reaches the auditor only once it is read | Sound, but the promised hour is not checked. |
| Jobs are undecided 8 seconds into one node's fault | Sound, since five minutes are promised. |
| A hold or a wait lasts through a fault and 30 seconds more | **Too wide,** and it hid that hold of 41 s, which is a known issue. Faults come seconds apart, so only the state at the end of a run counts. |
| A job runs before its least wait while analysts change | As promised, but they always change, so only a probe checks that wait. |
| A change is logged twice | Sound for erasures and retirements. Too wide for a load whose outcome was unknown. No load used it. |

## What was not checked

The round's list of promises has 357 rows. A row counts as checked if one of its clauses was, and many have more. The records and the first probes check 226, and the new probes and the fifth cluster 67. These 64 are left:

| Rows | About |
|---|---|
| B2 B12 U16 T6 T20 S15 S16 S18 | Full scale, and long workloads |
| B8 B25 P2 P6 P9 P12 D13 G4 | Proofs, and what replies cannot show |
| L5 L31 V34 O11 C16 C20 E18 G25 | Timing and replies within particular faults |
| L29 C14 C15 | Floods and slow clients |
| O18 O19 G28 G29 G30 G31 G32 G34 G35 | TLS, sign-on and wrong clocks |
| O2 O20 O21 O22 C18 C19 C21 C28 C29 C30 | The demo, alerts, proxies, the package, other clients and the console |
| O23 O24 O25 O26 O27 O28 | The upgrade from 0.3.0, and later formats. The upgrades above show only that old data opens. |
| V4 V19 V32 U5 U8 E10 | An unknown vault, old machines, reports of rollbacks, and a forger with the key |
| L30 A20 T3 T4 D2 | Overflows, the manual's examples, slices of patients and cohorts, and drafts of schemas |
