# Open work in 0.5.0

This release only fixes bugs of 0.4.0. [The README](../README.md#known-issues) lists the open bugs that have a test, [the changelog](../CHANGELOG.md) what users will notice, and [bugs](bugs) each fix. [The aims of 0.4.0](aims-of-0.4.0.md) that were missed still are.

## What is fixed

The testers of 0.4.0 left 212 scripts, in groups by kind. At 16f26984, 196 said right as they were written. Five show open bugs. Eight need [another set-up](#scripts-and-tests-that-were-changed). Two more can no longer stage their rollback, since it is now noticed; both said right at c25cf75b. The one about counters needs a machine to itself, and was left out of that run. Of the 123 older cases, 114 said right, four need another set-up, and five did not fit 0.4.0 either.

| Kind | The rule now | Still open |
|---|---|---|
| Caps | [The default allowance is `none`](default-allowance.md). [A booted replica never votes just because time has passed](rollback-or-reboot.md), and [a machine that has lost time counts as booted](lost-time.md). With no vault, an answer leaves only once it is stored. | With no vault, a snapshot that hides its lost time. No real hypervisor was tried. |
| Revisions | [A job has one meaning, fixed once](one-meaning.md). | |
| Copies, the vault | A file gets its name once it is synced. [The nodes and the drill compare the vault with the ledger](checking-the-vault.md). | Restoring lost days is exact [only in the plain case](bugs/restore-from-a-whole-file-drops-rows.md). |
| Loads, spans | [A row goes only if its successor comes, or a flag says so](rows-that-go.md). | Two senders with the same IDs, in small or equal files |
| Files, erasure | A list is read as a load is. | Cut files, foreign midnights and rounded IDs are only narrowed. |
| Changes, upgrades | A plain change overwrites nothing. One gate keeps new kinds of change from old nodes. | |
| SQL | [Sampler 4](bugs/wrong-answers-of-sampler-3.md) | |
| PostgreSQL's door | [What it accepts, it honours](postgres-meaning.md). | |
| Crashes, hangs | A panic is one job's error, calls between nodes end, and counters of slices are bounded. | Counters that are stored already |
| Budget | The quote, the scheduler and the charge agree. | `modest-job-is-refused-after-one-advance`: promise S1 seems to rule out all lending. |
| Access, leaks | [A withdrawal binds on every path](access.md). [A removal replaces the vault's key](vault-keys.md). | A cut-off node's status, and [three stops that leak](stops-that-leak.md) |
| Leaks through time | [A delay comes before each wait for the disk](scans-in-legs.md). [Unmerged loads are shown only at a tick](waiting-for-a-tick.md). | Work of over a tick. [A segment's size](unpaid-time.md): the fix was designed and not built, since an empty table would take 3.7 to 28 GB. |
| The audit, the console | [The verifiers agree](bugs/verifiers-trusted-too-much.md). All eight faults of the console are fixed. | |

**Two fixes left a new, lesser bug on purpose.** The stop that keeps a token from doubling a visit lets it confirm a guess at that visit's key. And so that no retry pays twice, a job that a lookup has moved gets 503 while its earlier home is down.

## Next, in order

1. [A cap that is sold twice](lost-time.md#what-is-left) if most machines are restored together with no vault: its fix is named, and not tried. Then a tester for the last repairs, which have had none of their own: c88415ca, 06fcee8b, b9f4836e, 4042ba85, 7c0e141f, 51d181ae and ca532580. These were only read: 9a3ba270, a2019e06, df18b890, d7e8e34e and 16546513.
2. Known issues for which **no code was tried:** a segment's size, repeated scans, a token's probes of patients and erasures, a lost user's number, an unreported loss in a rollback, a shard that loses most disks, the list that omits a paid job, a source that has left, a job that waits for an absent day, a free answer that is out of reach, uploads that outlast an erasure, a parameter that pays again after the upgrade, a `SET` that survives a failed transaction, an open end that shows as `max`, a skipped midnight, and a backfill in small parts.
3. These limits and leads. **They have no test and no line in the README yet.**
   - The command of 0.4.0, on nodes of 0.4.0, still wipes an added column. One restore of lost days just after an upgrade dropped every row, probably by the rule of 0.4.0. It was not repeated.
   - `other: null` loads a file whose spans' ends are all unreadable. A token is advised to give `--repeats skip`, which turns off the stop for corrections outside the range.
   - A feed with no source that shares patients with a named source stops on each replace.
   - A waiting job finds a renamed excerpt only once it fits. `RELEASE` fails after 32 newer savepoints.
   - [Three routes](bugs/late-plain-change-lifts-a-confirmed-limit.md) take no guard, and [a made-up restore](bugs/verifiers-trusted-too-much.md) can hide a purchase.
   - A node that has yet to find a loss calls the cluster healthy for a moment. One node's hung reads stall all loads for about 20 s, and a node that starts with them stays down.
   - Replacing a dead zone seemed to put shards' majorities in one zone. That run timed out, with its record unchecked.
   - Seen once each: old machines that were cut off from a restored cluster and its vault served a stale policy; and an ID that 0.4.0 had answered twice changed its answer after restores.
   - By reading: `cluster add` copies `vault.yaml` from the first node's folder even if that node was removed, and stale DNS might end a sound replacement.
4. Tests that enforce the rules, and are not written: a late replay of every route; pairs of datasets that differ in one patient; failed syncs of the catalog's copy and of a vault in a folder. The planner was fuzzed for 22 and 52 minutes, with nothing found, but not with schema updates in between. 180,000 random queries on new seeds gave no wrong number, but on some seeds that test now fails on the refusal of sums of open spans.
5. The fault tests still don't run the default settings for disks, and the excuses in them are still there.
6. Most leads of the testers of 0.4.0, the older checker's scenarios, the README's tests on two cores, and the final check of every promise on the last code.
7. Before 0.5.0 is tagged: its archive in `test/upgrade/testdata`, which must be written by the last commit.

## What the fixes cost

Three runs each in turn, on a 32-core machine with nothing else, with `EXACT=0 CLIENTS=160 WAIT=30s bench/cluster mix:14000:3 varied:6000:3`. This release was measured at 51d181ae, before its last few fixes.

| | 0.4.0 | This release |
|---|---|---|
| The mix, jobs a second | 5,565, 6,112, 5,525 | 4,445, 4,017, 5,145 |
| Its median wait, ms | 22 to 24 | 30 to 36 |
| Its p99, ms | 93 to 117 | 53 to 69 |
| `varied`, jobs a second | 1,320 to 1,569 | 1,497 to 1,825 |
| Its median wait, ms | 15 to 16 | 35 to 38 |
| Loading 60 million rows, s | 9.9 to 17.9 | 10.1 to 10.7 |

The fixes were timed together. The likely cause of the loss is that [an answer is stored before it leaves](bugs/answered-job-is-abandoned.md), which doubled a lone job's time. Nothing was timed with a vault, or for cohorts.

- **Availability.** An outage of the vault stops new spending, and free answers too. With no vault, a boot beside a dead node stops its groups until an operator vouches. A machine that was paused for over a second counts as booted. A schema update waits for every shard.
- **Time for privacy,** on a shared machine. The first job after a large load took about 1.5 s, against 0.4. Scans that are short of memory took 1.2 to 2.6 times as long, and twelve such cohorts at once 5.6 s, against 1.1.
- **Slices.** A dataset whose reuse is `own` or `off` has none, and nor has a shard whose counters are full. That loss was not measured.
- **Yield,** over 42 simulated days: `reporting` 60.79% to 60.75%, `shifting` 60.08% to 59.98%, and `one-offs` 60.21% to 59.66%. Fifteen of the scheduler's 22 workloads were run again, and are unchanged. An erasure now ends a dataset's earlier shared tables, and that loss was not measured.
- **More is refused:** see [what breaks](../CHANGELOG.md#what-breaks-in-050).

## What the latest testers found

Three testers of 0.4.0 found 26 new bugs, in the core, the clients and the operator's tools. One checked about 38,900 answers under 226 faults against another database, and found no mismatch.

Six more then tried this release's fixes, and found 36 bugs, about half of them caused by those fixes. Three are open: a token's probe of erasures, a parameter that pays again, and holds in one shard's outage of the vault.

One of them ran the record of 0.4.0's testers on this code: 5,330 jobs with no vault and 1,872 with restores broke no rule. Its run through an upgrade showed a bug of the audit, which is fixed. Its one storm timed out.

Three new testers tried c25cf75b, and found 12 bugs, all now fixed. The worst were in 0.4.0 too: an erasure of the wrong patients, a date column that ignored `missing`, a waiting job that counted half of its rows, and a retry that paid twice. Their records of 20,571 jobs under 70 faults showed no loss, wrong answer or passed cap.

Five more tried the next fixes, and found 24 faults, of which those fixes had caused or widened 17. One of the 17 erased the wrong patients, and one ended every restored node. All are mended, but for a slow disk that still holds up jobs.

A last tester ran the record at 16f26984, for three minutes with a vault and three without. All 2,238 answers were right. The checker first had to learn that a job can be charged on the base. It then flagged only the new default allowance, and one reply that took 9 s. That tester also found the open sale of a cap above. **Each set of testers has found new bugs, so expect more.**

## Scripts and tests that were changed

| Script | Why a copy was adapted | Second reader |
|---|---|---|
| `admit-accepts-…`, `admitted-user-stays-…`, `request-outlasts-…` | Their tokens need `email_verified`. | As strict |
| `retirement-lets-a-year-…` | Retiring half a year of spans is refused. | As strict |
| `interrupted-rebuild-…`, `restarted-shard-…`, `lost-vault-…` | A rebuild needs `--on-own-disk`, or `--config`. | As strict, given the flag |
| `spans-bar-restore-…` | Only 0.4.0 can set it up. | As strict for upgraded clusters |
| `restore-needs-whole-ledger-…` | It could not set up on 0.4.0 either. | **Weaker:** the restoring node's memory is not checked. |
| `python-verifier-rejects-restored-ledger` | It needs the old allowance. It said right before that default changed, and no copy was made. | |
| The older cases `own-ask-counted-twice`, `replace-again-revokes-nothing` and `reuse-lost-on-policy-change` | Their set-up overwrites a setting, which now takes a guard. The copies say right, and still show their bugs at 0.2.0. | As strict |
| The older case `typo-without-note` | Its query is now refused free. No copy was made. | |

The copies are not in the repository. `burst-keeps-more-days-in-a-row` and `continuous-enrolment-counts-overlaps` were faults of the manual, and only that changed. Some scripts say right because the query is now refused free.

Second readers found the changed tests as strict, with these exceptions. Two tests of slow writes of answers now cover only clusters with a vault. Two tests of an unmounted vault no longer cover the default allowance. The model in `test/together` always gives `--allow-fewer`, so it misses the new stops. An archive's unfinished jobs no longer have bytes to compare, since none was released. Nobody read the later changes to the bucket's twin and to the model of reserves.

These later changes are **weaker,** by their second readers. `bearsOut` lets any all-zero column excuse the refusal of an aggregate. The new model of spans runs 16 steps in CI, and not the 150 that it was written with. The test of an erasure's equal work compares allocations within 10%, and not bytes. `moved_test.go` no longer has a partition. Four bugs that were shown on real processes now have only unit tests, among them a migration's lost parcels. The test of a hung node's readiness was not seen to fail without its fix.

## Failures of the whole suite

| Commit | What failed | Cause |
|---|---|---|
| 66c62ec2 | `TestAReplannedJobIsFiledWhereItsRepeatLooks` | It took the release before the newest for 0.3.0. |
| 9a085e32 | Three tests of `httpapi`, `TestWrite`, `TestInAnOutageOnlyRevocationsBind`, and `TestAnswersThatCannotBeStoredFireAlerts`, which hung | They expected what a fix had changed. One also showed that a repeated request for a token was refused, which is mended. |
| a23ffb9c | `TestAnswersUseNoArithmeticThatVariesByProcessor`, `TestADatasetNeedsNoTableOfEvents`, `TestTheBudgetPage` | Fused products in new code, and two old expectations |
| a23ffb9c | Some 90 tests, nearly all by a timeout or a lost majority | The load was up to 1,500 on 32 cores. Just afterwards the host was seen taking 60% of the processors, and the disk was 90% full. None was traced by itself. `TestLoadOutlivesANodeThatDiesInIt` was among them. |
| fd80ced8 | The linter | A wasted assignment in a new test |
| df58fd08 | `TestOneCommandRenewsCertificatesUnderLoad` | Its work ended while its first jobs still waited for the tick after the load, so no job had read the first day. |
| df58fd08 | `TestAnswersCountAsLostOnlyIfTheVaultLacksThemToo` | Its job still had its seed, and each restart came before the lease of 2 s had run out. It now waits for that. Which change led it there was not traced. |
| c83b29f6 | `TestAMachineThatIsRestoredWithItsMemory…` | A restored machine that runs before it meets a peer reports that, and the test did not expect it. A planted pause made it fail four times in four. |
