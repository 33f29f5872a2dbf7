# Checking all features together

## The problem

[The first record check](record-check.md) knows plain jobs on one table. Slices, shared tables, excerpts, cohorts, patients and enrolment, feeds, erasure, reclaiming and restores each had tests of their own, and had never run in one cluster.
So `test/together` was written from the promises and the manual, without reading the product's code. [The manual](../docs/promises.md#all-features-together) says how to run it.

## How it knows the truth

| Question | Options | Chosen |
|---|---|---|
| Which rows did a job read? | Accept any state between its sending and its reply; or take the receipt's `data_version` | The receipt's, and then a second count at the newest change that was confirmed before the job was sent. With twelve sources at work, the first option accepts too much. |
| Which version is which change? | Trust each command's report; or read the export | Each source is a user who makes one change at a time, so the export's author and version name the change. That also places the commands that got Ctrl-C. |
| How exact is a count? | No noise; or a bound | A bound of 3.4 half-widths. A table of patients needs `days_per_year`, under which even ρ = 10⁶ buys only some dozens of noiseless counts. Four nearly noiseless queries end each round. |

## The run

Rounds of two to four minutes ran for an hour, on each new build from 3fa205c to 8d9ded7. The machine had 32 cores, and other work kept its load between 30 and 550.
The first two fixes below are in 7201383. The checker grew meanwhile, so the early rounds lack some faults and rules. One round had 25,000 patients, and the rest 2,000.

| In 31 rounds | |
|---|---|
| Jobs | 99,262, and 106,301 identical retries |
| Answers | 44,599 paid, 8,890 excerpts, 1,737 from shared tables and 869 reused. 2,892 came over PostgreSQL's protocol. |
| Paid cells outside their intervals | 2.4% of 296,575, and 4.6% under the real cap |
| Days under the real cap | 870 over 95% spent, and 167 spent to the last digit |
| Changes | 12,459 loads, 928 erasures, 435 retirements and 542 updates. 550 reclaims were confirmed, and 513 refused. |
| Requests after a withdrawal | 8,064 |
| Faults | 332, of which 61 were restores |
| Longest wait of a job while its shards had majorities | 21 s |

Seven rounds broke a rule, each through [a mistake of the checker's](#where-the-checker-was-wrong).

## The promises

| Promise | Rule | Result |
|---|---|---|
| No day passes its cap, by the rule for slices and folds, with forgotten jobs | `over_cap`, `released_uncharged` | Held |
| An ID is charged once or not at all, and keeps its bytes, also through restores | `wrong_charge`, `outcome_changed` | Held |
| Paid, reused, excerpted and shared answers are right for their loads, and intervals cover | `wrong_value`, `intervals_too_narrow` | Held |
| A confirmed load, erasure or retirement binds and lasts, and an erased patient never returns | `stale_value`, `change_lost`, `retired_served` | Held |
| A load applies once, never over a later one, and not at all if the command says so | `applied_too_often`, `late_change` | Held |
| No day is reclaimed whose removed rows a job has read, and a reclaim makes room | `read_day_reclaimed`, `wrong_value` | Held |
| A revocation or a rule of access binds | `withdrawn_served` | Held |
| PostgreSQL's protocol gives the job's answer | `postgres_differs` | Held |
| Both verifiers accept the export with all answers | `audit_failed` | Held |
| A job that fits is answered within five minutes, and one that waits is told why | `starved`, `wrong_refusal`, `no_reason` | Held |
| The cluster calls for a restore only after a loss | `false_alarm` | **Broken** once, and mended |
| A command passes over a silent node | By hand | **Broken** for four commands, and mended |
| An erased patient's last copy goes | By hand | Not checked. Of seven statuses after a round, two still waited for the vault, one of them for all of the 100 s that it was watched. The manual allows that after a missed upload. |
| Holds end in 30 seconds; a minority grants nothing; the order of waiting jobs; limits | | Not checked here. `test/faults` has them, for plain jobs. |
| Power cuts, clocks, sign-on, a vault in a folder, old machines that run on after a restore | | Not checked |

## What it found

**A paused leader called for a restore.** When it woke, it found its successor's entries in the vault, and logged that the group was fenced "as after a rollback". The status takes its advice to restore from the same flag, and a restore writes off budget for good.
A deposed leader cannot commit its note of the fence, so a fence is now reported only once it is logged. The leader still decides nothing from the first moment. The simulation excused deposed leaders, and no longer does.

**`erase`, `retire`, `reclaim` and `delete` waited up to 30 minutes for a paused node.** Two of six retirements hung when one node of three was paused. The client now watches them as it watches a load's commit.

**A subquery of the table of patients could not stand for a value,** though that table has one row for each. It now can.

These stay as they are:

- An erasure or a retirement that gets 503 after its commit is repeated, and auditors see it twice. That does no harm.
- A source that is late for a new year lacks its open spans in that year. That is how any late source behaves, and `ration source expect` makes answers say so.

## By hand

| Tried | Result |
|---|---|
| 393 random paid queries, and 5,600 variations that asked only for free answers, with `max_groups` and other limits | The 201 excerpts and 338 reuses agreed with DuckDB, or under a limit with a paid answer. |
| Excerpts after a new code, a changed lookup, an erasure, a hidden column, a limit of 0 and `--reuse own` | Right, or not given |
| 1,300 random queries of 19 forms on overlapping, open and one-day spans over three years, and on patients | All 1,190 answers agreed with DuckDB. The rest had no rows, or were the subquery above. |
| Reclaiming twice, with rows left in another table, on retired days, and under a waiting job | Right |
| Four parts of a history at once, with shared patients, under a stated size of 5 billion rows | The count equalled the reports' sum. |
| Twelve rollbacks of the catalog with no vault, each losing two to six random changes | Each time the counts were those from before the lost changes or after all of them, and later loads worked, but for one that needed a lost update. |
| Twelve requests for the top rows of 4 million groups at one node of 2 GiB, with hang-ups and a kill | Nine that were followed got right answers. The node peaked at 620 MB, and another user's jobs took at most 0.4 s. |

## Planted faults

Each short run spoils its record in eleven ways. These were planted in the product, once:

| Fault | Caught by |
|---|---|
| Loads keep erased patients' rows | `wrong_value`, 33 times |
| A reclaim ignores spend | `read_day_reclaimed`, 3 times |
| A replacing load folds no counters | `released_uncharged` and `over_cap`, but **missed at first**: a restore's write-off hid the missing spend. The checker now leaves write-offs out. |

## Where the checker was wrong

- It asked for days of one table that only the other had loaded, and took a refusal with no ID for a job's final state.
- It forbade any charge on a day before its reclaim. A job that is charged during the command reads the days without the removed rows, which is safe.
- It expected a job that was answered over PostgreSQL's protocol in an outage to outlast the restore, and each erasure to be logged once.
- It forbade refusing the retry of a job that a restore had forgotten. That is a new job, and its days may be retired by then.
- It expected every answered job to keep its charge on every shard. A restore [drops a shard's holds](vault-check.md) and writes them off. Jobs within three seconds of a restore are now checked against the spend with its write-off.
- One job of the reader of misdated days ended unanswered, in a round with a planted fault whose record was not kept. That reader lost access along with the guest, which cancels waiting jobs. This is the likely cause, and it has not come back since the reader keeps its access.

## A job that waits again after a restore

One short round in CI, of seed 973794, broke `stale_value`: a paid count had `data_version` 81, though version 110 was confirmed before the request. Its record was not kept.

The first guess was a kept charge whose answer was computed again with other notes. The audit rules that out, since it had passed with both answers.
The fault `restore_in_outage_with_waiters` then gave the same report at its first try:

1. A split leaves one of a job's shards with no majority. The job waits, and the vault gets that entry.
2. The vault is cut off and the split ends. The job is answered within the allowance.
3. Every disk is lost. The restored home knows only that the job waits, so it runs the job, on the rows of that moment.
4. A minute later the analyst retries, and gets that second answer. The checker took it for a new job, sent at the time of the retry.

The answer is right for the data at its charge, so the rule was wrong. The same round broke `wrong_charge` by the same path, with a job that had expired in the outage. The manual spoke of neither, and now does.

| Option | Verdict |
|---|---|
| A restore drops or cancels every waiting job | No. It cannot tell which of them ended, so it would lose jobs that it had confirmed as waiting, to save a few charges that the cap covers. |
| A waiting job ends only once the vault knows | No. That gives up promise 5 in an outage. |
| The checker dates such an answer from the outage's end | Chosen, only for a job that was sent before the cut and ended in the outage. Any other forgotten job still counts from its retry. |

Two rules are new. Every paid answer must now reflect all that was confirmed before the sending of any job that precedes it in its home's log, which also binds jobs that waited.
And a job that keeps its charge through a restore must keep its bytes, even if it was answered in the outage.

## What chance could break in the short round

The short round draws a new seed on each run, so each rule and each planted fault was read for a way to fail by chance.

| What | How often, by estimate | Now |
|---|---|---|
| The first of the last four queries was cancelled, as 1.5% of all jobs are. A planted change of its bytes then went unnoticed. | One round in 70 | Those queries are never cancelled. |
| No sliced charge outlived the restore, or no analyst had been shut out, so a fault had nowhere to be planted. | Only on a very slow machine | Neither plant depends on the traffic. |
| A scheduler's step or a purchase came between a quote and the job that asks for all of it. A quote reserves nothing. | Under one round in 1,000, and never seen | One such job in a round may be turned away. It is then quoted again, and must run. The first try has 2 s of patience, where it had 300. |
| After a restore, a node had not finished comparing the answers, which is only a warning. The test went on, and a later status would have counted as a false alarm. | Never seen | The test waits until that warning has gone. |
| A node that was cut off from all of an answer's keepers logged an error, which counted as a false alarm. | Once, in a long round with no vault | That line is allowed if it names two or more nodes as down. |
| Noise of 2 in a count whose interval is a single number breaks `wrong_value`. | One round in 70,000, from the scales in the receipts of 77 rounds. That leaves out means and shared tables. | Unchanged, since allowing it would hide two lost rows. |
| `intervals_too_narrow` | Its bound is over 13 standard deviations away. | Unchanged |

Two races remain, and neither was seen. A request of an analyst who is shut out could wait in a stalled node until the rule is lifted, and then be charged.
And an outage leaves the status once one write lands, so a job that was answered just before could still be unshipped when the next outage begins.

## A second reading of changed tests

| Change | Verdict |
|---|---|
| Write-offs are left out of the spend (5814795a) | Stricter, but for one slip: it went through the export's days, so it passed over a day that had answers and no line. That is now a violation. |
| Jobs beside a restore may be paid by its write-off (13655f6d) | [Wrong before](ceilings.md#a-second-reading-of-the-checkers-rule-for-write-offs). It is still stricter than before 5814795a. |
| The readers of misdated days keep their access (404b89e3) | Wrong before: losing access cancels waiting jobs, as the manual says. The guest is shut out as often. Its rule for reclaims takes the same version or a later one, so it is no weaker. |
| The thin view's test keeps repeats (44f9832a) | Wrong before. Its model counts every row, and its checks are unchanged. |
| The known case of cancelling uses two nodes (a68a4787) | As strict. The case of one node is now a test that must pass, with the same steps. |
| The known case of a rollback loads as a source (2ee4c5f7) | The earlier case is mended, and has a test in `catalog/regain_test.go`. |
| That case excuses a loss that is regained (c783c138) | Weakened, since the report of a regaining was enough. The loss must now also have left the status. |
| The restore tests wait for health before their first job (0c189e50) | Their checks are unchanged. They no longer meet an outage before a new day has a ceiling, in which a job [may wait](ceilings.md#what-is-given-up). Health shows only that no outage is under way, and not that a ceiling is logged, so the race is narrower and not closed. |
| A job that waits again is dated from the outage's end (a55d16bf) | Wrong before, since a job that was sent before a change need not see it. The new rule is as strict elsewhere. |

## The traffic and the faults in 0.6.0

Two datasets get the same kinds of traffic. One has a cap that the analysts use up, and the other a cap so large that
counts are nearly exact.

| Who | Does |
|---|---|
| Analysts | Ask sliced counts, cohorts, questions about patients and enrolment, and excerpts of their answers, over HTTP and PostgreSQL's protocol. Some are answered from shared tables. |
| Seven sources for each dataset | Load new nights, and replace, append, correct and delete rows. One has IDs of its own, and one a token whose loads are often held. One command in eight gets Ctrl-C, and is repeated or resumed. |
| Stewards | Create, change and end projects, which analysts charge. Erase patients and merge IDs that the sources go on sending, retire days, add codes, withdraw access, and reclaim days while a job may be reading them. |
| Faults | Kill, pause, drain and cut off nodes and zones, empty and roll back disks, cut off the vault, empty or roll back one of its stores, and restore some Raft groups or all. |

The checker replays the confirmed changes in DuckDB, and compares every answer with the rows at its receipt's
`data_version`. It also works out each day's spend from the receipts, by
[the rule for slices](../docs/slices.md#how-a-days-spend-is-worked-out), and gives the analysts' answers to both verifiers. Each
round ends with [a drill](../docs/vault.md#a-drill) of the vault.
