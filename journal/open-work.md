# Open work in 0.5.0

This release only fixes bugs of 0.4.0. [The README](../README.md#known-issues) lists the open bugs that have a test, [the changelog](../CHANGELOG.md) what users will notice, and [bugs](bugs) each fix. [The aims of 0.4.0](aims-of-0.4.0.md) that were missed still are.

## What is fixed

The testers of 0.4.0 left 212 scripts, in groups by kind.

| Kind | The rule now | Still open |
|---|---|---|
| Caps | [The default allowance is `none`](default-allowance.md). [A booted replica never votes just because time has passed](rollback-or-reboot.md). With no vault, an answer leaves only once it is stored. | A snapshot with its memory, and no vault |
| Revisions | [A job has one meaning, fixed once](one-meaning.md). | |
| Copies, the vault | A file gets its name once it is synced. [The nodes and the drill compare the vault with the ledger](checking-the-vault.md). | `restore-from-a-whole-file-drops-rows`, with an argument that nobody has checked |
| Loads, spans | [A row goes only if its successor comes, or a flag says so](rows-that-go.md). | |
| Files, erasure | A list is read as a load is. | `cut-last-field-loads-a-wrong-value`: not tried |
| Changes, upgrades | A plain change overwrites nothing. One gate keeps new kinds of change from old nodes. | `disk-lost-in-migration-bars-loads-for-good`: not tried |
| SQL | [Sampler 4](bugs/wrong-answers-of-sampler-3.md) | |
| PostgreSQL's door | [What it accepts, it honours](postgres-meaning.md). | |
| Crashes, hangs | A panic is one job's error, and calls between nodes end. | `counters-of-slices-fill-every-replicas-memory`: no code was tried |
| Budget | The quote, the scheduler and the charge agree. | `large-excerpt-pays-again`: not tried. `modest-job-is-refused-after-one-advance`: promise S1 seems to rule out all lending. |
| Access, leaks | [A withdrawal binds on every path](access.md). | A removed node's key to the vault, a cut-off node's status, and [three stops that leak](stops-that-leak.md) |
| The audit, the console | [The verifiers agree](bugs/verifiers-trusted-too-much.md). All eight faults of the console are fixed. | |

Of the 26 known issues of 0.4.0, the cancelled job that paid after a restore and the cancel across PostgreSQL connections are fixed, and the rollback with no vault is narrowed. **The others were not tried,** the four leaks through time among them.

## Next, in order

1. The bugs above that lose rows or stop a node, and a new key for the vault when a node is removed. [Its design](access.md) is written.
2. The four leaks through time, and the other known issues of 0.4.0.
3. These limits of the fixes. **They have no test and no line in the README yet.**
   - The command of 0.4.0 wipes an added column if only some files of a folder lack it. So does any load during the upgrade.
   - A source's token can resend a keyed visit that was loaded with no source, on another day. It then counts twice. That stop was given up to close the leak of a diagnosis.
   - A lookup's code that differs from a category's only in case does not join. IDs that `%g` has rounded still merge if they lose under five rows a day.
   - A sum of the lengths of spans sees an open end as the column's `max`. `CEIL` of a tiny float sees 0.
   - A retry can pay twice if an update moves its home while the index and every shard that heard of the job are down.
   - A Go program that resends an ID must call `ConfirmRefusal`, or it can be told of a refusal wrongly.
   - A hold that is open when an outage of the vault begins lasts until it ends.
   - A restore folds the slices if the vault has an allowance, or was last written by 0.4.0. Its plan does not say so.
   - A restore that is refused for an old vault fences the cluster until a rebuild on a node. In a large vault, a damaged file can go unseen for weeks, though a drill finds it. Files over 5 GiB cannot reach S3.
   - A node whose reads of the ledger hang stays ready.
   - [Three routes](bugs/late-plain-change-lifts-a-confirmed-limit.md) take no guard. Neither verifier fails one ID that paid twice on two homes, and [a made-up restore](bugs/verifiers-trusted-too-much.md) can hide a purchase.
   - About one random cohort query in 7,000 is refused as pairing patients, though it does not. So it was in 0.4.0.
4. Tests that enforce the rules, and are not written: a late replay of every route; failed syncs and a power cut for every store; a restore after random faults of the vault; a model of spans; pairs of datasets that differ in one patient. The planner was fuzzed for 22 minutes, with no schema update in between, and nothing was found.
5. The fault tests still don't run the default settings for disks, and the excuses in them are still there. A known bug's script that rests on a race still passes if it cannot run.
6. Most leads of the testers of 0.4.0, and the final check of every promise on the last code.
7. Before 0.5.0 is tagged: its archive in `test/upgrade/testdata`, which must be written by the last commit.

## What the fixes cost

Three runs each in turn, on a 32-core machine with nothing else, with `EXACT=0 CLIENTS=160 WAIT=30s bench/cluster mix:14000:3 varied:6000:3`. This release was measured at cfc3173f, before its last few fixes.

| | 0.4.0 | This release |
|---|---|---|
| The mix, jobs a second | 5,460, 5,854, 7,044 | 4,828, 4,588, 4,566 |
| Its median wait, ms | 20 to 23 | 32 to 34 |
| Its p99, ms | 62 to 156 | 54 to 60 |
| `varied`, jobs a second | 1,500 to 1,812 | 1,691 to 1,975 |
| Loading 60 million rows, s | 8.6 to 16.9 | 9.0 to 9.9 |

The fixes were timed together. The likely cause of the loss is that [an answer is stored before it leaves](bugs/answered-job-is-abandoned.md), which doubled a lone job's time. Nothing was timed with a vault, or for cohorts.

- **Availability.** An outage of the vault stops new spending. With no vault, a boot beside a dead node stops its groups until an operator vouches. A schema update waits for every shard.
- **Yield,** over 42 simulated days: `reporting` 60.79% to 60.75%, `shifting` 60.08% to 59.98%, and `one-offs` 60.21% to 59.66%. Fifteen of the scheduler's 22 workloads were run again, and are unchanged. An erasure now ends a dataset's earlier shared tables, and that loss was not measured.
- **More is refused:** see [what breaks](../CHANGELOG.md#what-breaks-in-050).

## What the latest testers found

Three testers of 0.4.0 found 26 new bugs, in the core, the clients and the operator's tools. One checked about 38,900 answers under 226 faults against another database, and found no mismatch. Of the 26, a fast clock and old machines beside a restored site are open.

Six more then tried this release's fixes, and found 36 bugs, about half of them caused by those fixes. **The fixes for these 36 have had no tester of their own,** but for those of tiny floats and of one commit about loads, in each of which the next tester found a further bug.

One of them ran the record of 0.4.0's testers on this code: 5,330 jobs with no vault and 1,872 with restores broke no rule. Its run through an upgrade showed a bug of the audit, which is fixed. Its one storm timed out.

## Scripts and tests that were changed

| Script | Why a copy was adapted | Second reader |
|---|---|---|
| `admit-accepts-…`, `admitted-user-stays-…`, `request-outlasts-…` | Their tokens need `email_verified`. | As strict |
| `retirement-lets-a-year-…` | Retiring half a year of spans is refused. | As strict |
| `interrupted-rebuild-…`, `restarted-shard-…`, `lost-vault-…` | A rebuild needs `--on-own-disk`, or `--config`. | As strict, given the flag |
| `spans-bar-restore-…` | Only 0.4.0 can set it up. | As strict for upgraded clusters |
| `restore-needs-whole-ledger-…` | It could not set up on 0.4.0 either. | **Weaker:** the restoring node's memory is not checked. |
| `python-verifier-rejects-restored-ledger` | It needs the old allowance. It said right before that default changed, and no copy was made. | |

The copies are not in the repository. `burst-keeps-more-days-in-a-row` and `continuous-enrolment-counts-overlaps` were faults of the manual, and only that changed. Some scripts say right because the query is now refused free.

Second readers found the changed tests as strict, with these exceptions. Two tests of slow writes of answers now cover only clusters with a vault. Two tests of an unmounted vault no longer cover the default allowance. The model in `test/together` always gives `--allow-fewer`, so it misses the new stops. An archive's unfinished jobs no longer have bytes to compare, since none was released. Nobody read the later changes to the bucket's twin and to the model of reserves.

## Failures of the whole suite

| Commit | What failed | Cause |
|---|---|---|
| 66c62ec2 | `TestAReplannedJobIsFiledWhereItsRepeatLooks` | It took the release before the newest for 0.3.0. |
| 9a085e32 | Three tests of `httpapi`, `TestWrite`, `TestInAnOutageOnlyRevocationsBind`, and `TestAnswersThatCannotBeStoredFireAlerts`, which hung | They expected what a fix had changed. One also showed that a repeated request for a token was refused, which is mended. |
| a23ffb9c | `TestAnswersUseNoArithmeticThatVariesByProcessor`, `TestADatasetNeedsNoTableOfEvents`, `TestTheBudgetPage` | Fused products in new code, and two old expectations |
| a23ffb9c | Some 90 tests, nearly all by a timeout or a lost majority | The load was up to 1,500 on 32 cores. Just afterwards the host was seen taking 60% of the processors, and the disk was 90% full. None was traced by itself. `TestLoadOutlivesANodeThatDiesInIt` was among them. |
