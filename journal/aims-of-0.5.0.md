# The aims of 0.5.0

This page is as it stood at that release, which only fixed bugs of 0.4.0. [What is open now](open-work.md) has a page of its own. The README listed the open bugs that had a test, [the changelog](../CHANGELOG.md) what users will notice, and [bugs](bugs) each fix. [The aims of 0.4.0](aims-of-0.4.0.md) that were missed still are.

## What is fixed

The testers of 0.4.0 left 212 scripts, in groups by kind. At 742772c6, 208 said right, twelve of them as [adapted copies](#scripts-and-tests-that-were-changed). The other four show open bugs. Of the 123 older cases, 119 said right, with the adapted copies. The other four did not fit 0.4.0 either. The README's tests passed on two cores at ae81bc98, in 50 minutes.

| Kind | The rule now | Still open |
|---|---|---|
| Caps | [The default allowance is `none`](default-allowance.md). [A booted replica never votes just because time has passed](rollback-or-reboot.md), and [lost time or a long absence counts as a boot](lost-time.md). With no vault, an answer leaves only once it is stored. | With no vault, a recent snapshot that hides its lost time. No real hypervisor was tried. |
| Revisions | [A job has one meaning, fixed once](one-meaning.md). [So has a load](bugs/update-overtakes-a-load.md). | |
| Copies, the vault | A file counts once it and [its folders](bugs/folder-that-exists-counts-as-synced.md) are synced. [The nodes and the drill compare the vault with the ledger](checking-the-vault.md). | Restoring lost days is [not always exact](bugs/restore-from-a-whole-file-drops-rows.md). [Nor is a restored ledger](final-check-of-0.5.0.md). |
| Loads, spans | [A row goes only if its successor comes, or a flag says so](rows-that-go.md). | Rows without keys that a sound feed could send too |
| Files, erasure | A list is read as a load is. | Cut files, foreign midnights and rounded IDs are only narrowed. |
| Changes, upgrades | A plain change overwrites nothing. One gate keeps new kinds of change from old nodes. | |
| SQL | [Sampler 4](bugs/wrong-answers-of-sampler-3.md), with [exact quotients](exact-quotients.md). [What an open end would decide is refused](bugs/open-end-slips-past-its-checks.md). | The README's smaller faults |
| PostgreSQL's door | [What it accepts, it honours](postgres-meaning.md). | |
| Crashes, hangs | A panic is one job's error, calls between nodes end, and counters of slices are bounded. | Counters that are stored already |
| Budget | The quote, the scheduler and the charge agree. [Demand buys only what makes jobs free](bugs/demand-buys-what-makes-no-job-free.md). | `modest-job-is-refused-after-one-advance` |
| Access, leaks | [A withdrawal binds on every path](access.md). [A removal replaces the vault's key](vault-keys.md). | A cut-off node's status for a minute, [a token's probes](what-a-token-is-told.md), and [three stops that leak](stops-that-leak.md) |
| Leaks through time | [A delay comes before each wait for the disk](scans-in-legs.md). [Unmerged loads are shown only at a tick](waiting-for-a-tick.md). [All scans of a charge share its price](repeated-scans.md). [Cold work hides in a public wait](waiting-for-cold-work.md). | Work that outlasts its wait. [A segment's size](sizes-that-prove-nothing.md) is bounded but unpaid on a node that lacks memory. |
| Operations | [Removals and waits end under steady loads](health-under-loads.md). Replacements keep a group spread over zones. [A frozen catalog can be restarted](restarting-the-catalog.md). | Such a catalog takes no new day. |
| The audit, the console | [The verifiers agree](bugs/verifiers-trusted-too-much.md). All eight faults of the console are fixed. | |

**Some fixes left a new, lesser bug on purpose.** The stop that keeps a token from doubling a visit lets it confirm a guess at that visit's key. So that no retry pays twice, a job that a lookup has moved gets 503 while its earlier home is down. And a paid job that many faults interrupt can take over five minutes.

**Tried in vain:**

| Bug | Why the attempt was not kept |
|---|---|
| [A lost user's number](bugs/lost-users-number.md) | A retry paid twice. |
| [A token's probes](what-a-token-is-told.md), three times | Each lost rows or still leaked. |
| [A modest job after an advance](bugs/jobs-that-fit-did-not-run.md) | Without loans, analysts had 4 to 15 fewer of each 100 jobs answered, and the bug stayed on older days. |
| [Stored counters](leads-ledger.md#stored-counters-of-slices) | Folding them refuses jobs for good. |
| [Three of the vault and the store](failed-fixes-of-the-vault.md) | See there. |
| Giving days back to a token (2fff8596) | It removed other sources' rows with no note, and the token's own files could then stop. |
| Dropping a shard's copies to make room (caa3dab6) | On real disks a tester saw its cost, and no gain. |

One ID for two requests, the list that omits a paid job, and the stops that leak have arguments that any fix breaks another promise. No code was tried for their remaining cases.

## Not reached, in order

1. The README's known issues, among them [the regressions from 0.4.0](#what-the-latest-testers-found). No code was tried for these wrong answers: a number of 17 digits in a cohort or after `ROUND`, and the reuse of an answer of 0.4.0 that has one in an outer query. Nor was any for answers under a late mount, or for the rows that a restore drops after a retirement.
2. Faults that have no test, and no line in the README:
   - Some queries take up to 5.4 s to be refused, as in 0.4.0.
   - A node that hangs within 2 s of joining a PostgreSQL job may send it again after its cancellation.
   - The status calls a shard frozen while the node that restarted it is down.
   - A computed `make_date` is refused in a zone that has ever skipped a midnight.
3. The leads that are marked as true or not tried for [the ledger](leads-ledger.md), [the vault](leads-vault.md), [the store](leads-store.md), [loads](leads-loads.md) and [answers](leads-answers.md).
4. Tests that are missing: the console's `finishing` and `abandoned` on real nodes, and [what no model of loads has](leads-loads.md#what-the-models-cover). Then [the weaker ones](#scripts-and-tests-that-were-changed).
5. Excuses that remain: statements at PostgreSQL's door are repeated after 58000, though four runs needed no repeat. Most tests' commands retry for minutes, and health overlooks a slow node. Only with an allowance is a lost site judged by the limits that it had heard of.

## What the fixes cost

Three runs each in turn, on a 32-core machine with nothing else, with `EXACT=0 CLIENTS=160 WAIT=30s bench/cluster mix:14000:3 varied:6000:3`. This release was measured at 742772c6, its last fix. Two earlier sittings had losses of 27% and 20% for the mix, and this one 26%.

| | 0.4.0 | This release |
|---|---|---|
| The mix, jobs a second | 5,729, 6,966, 6,155 | 4,527, 4,882, 4,316 |
| Its median wait, ms | 20 to 23 | 31 to 36 |
| Its p99, ms | 67 to 95 | 56 to 64 |
| `varied`, jobs a second | 1,527 to 1,987 | 1,609 to 2,065 |
| Its median wait, ms | 14 to 15 | 35 to 38 |
| Loading 60 million rows, s | 8.4 to 16.4 | 9.3 to 9.9 |

The fixes were timed together. The likely cause of the loss is that [an answer is stored before it leaves](bugs/answered-job-is-abandoned.md), which doubled a lone job's time. Nothing was timed with a vault, or for cohorts.

- **Availability.** An outage of the vault stops new spending, and free answers too. With no vault, a boot beside a dead node stops its groups until an operator vouches. A machine that was paused for over a second counts as booted, and so does a node that was down for ten minutes. A restarted shard gives no free answer on its old days. A schema update waits for every shard.
- **Time for privacy,** on a shared machine. The first job after a large load took about 1.5 s, against 0.4. Scans that are short of memory took 1.2 to 2.6 times as long, and twelve such cohorts at once 5.6 s, against 1.1.
- **Cold and repeated scans.** A cold sum over three years took 200 ms for about 30, in one run. By calculation, a scan after a fault has 6.4 times the delay. Spare rows can double, and a shard's nodes store all its days of a small dataset.
- **New waits.** A job waits up to two minutes for a free answer that can't be read. A removal with a vault takes 2.2 s more, and a stopping node up to 15 s to end its scans. A lone survivor refuses tokens for its status and metrics after a minute.
- **Slices.** A dataset whose reuse is `own` or `off` has none, and nor has a shard whose counters are full. That loss was not measured.
- **Yield,** by [the manual's commands](../docs/scheduler.md#how-many-jobs-a-cap-answers) at 0.4.0 and at e5133d42. `exploring` fell from 26.8% to 24.2%, and `feasibility` rose from 21.9% to 24.7%. On traces of 12 days, both first change at 3e7ad8b1, which [mended the scheduler](bugs/jobs-that-fit-did-not-run.md). The other eleven cells lost at most 0.7 points. All 22 rows of `bench/policies` are unchanged. An erasure now ends a dataset's earlier shared tables, and that loss was not measured.
- **More for operators and stewards.** `restart-shard` needs every node that is not removed. A giant job of 0.4.0 that no node has room for waits for a steward. A dead node's PostgreSQL job keeps its place in its analyst's queue until its patience ends.
- **Exact quotients** take 0.6 to 2.5 times as long by the planner's estimate. They were not timed.
- **More is refused:** see [what breaks](../CHANGELOG.md#what-breaks-in-050).

## What the latest testers found

Earlier testers found 236 faults, and over a third were gaps in fixes or caused by them.

Three new testers of e5133d42 found ten, and a reader of the scripts one more:

| Find | Now |
|---|---|
| Two ways to pay twice at PostgreSQL's door. One was new since 0.4.0, and needed no fault. | Fixed |
| `restart-shard` lost paid jobs if their one survivor was briefly away. | Fixed |
| Two kinds of query about dates that 0.4.0 answered were refused. | Fixed, but some zones still refuse others |
| Five changes for stewards had no upgrade step. One stores open ends as NULL, and so changes counts. | Meant, and now in the changelog |
| A restore after a retirement drops rows. | Open |

Their records of 26,236 jobs under 158 faults showed no lost charge, passed cap, changed retry or wrong answer. [Fuzzing the planner](leads-answers.md) found one more, which is fixed.

Testers of the new fixes found 15 more, of which ten were caused by a fix. Most are mended, and two fixes were undone. But [closed queries of a paused node can pay](bugs/live-connections-job-is-cancelled.md), which e5133d42 had prevented. These regressions from 0.4.0 are still open:

- Some queries that 0.4.0 answered rightly are refused: a few about open spans, a division by a sum of quotients, a steep logistic curve that hits exactly 0.5, and some sums of dates in a zone that has skipped a midnight.
- A token can never again send days of events that a load with no source has replaced. A steward must.
- A parameter of the type `real` is refused.

[The final check](final-check-of-0.5.0.md) of 742772c6 **did not fully pass.** It found no wrong answer or passed cap in 8,957 jobs, but four more bugs of restores. All are open, and no fix was tried. A restore can make a job that never ran spend on some of its days, forget a refusal, and lower a day's spend by a charge whose answer never left. And two waiting jobs were cancelled without cause, which was not reproduced and has no test. It left 64 of the 357 promises unchecked.

**No tester tried to break** 742772c6 itself, or ran paused writes to S3 (460199d6). These were only read: 254fd5d9, d8449e01, part of 0545f97d, and the spans' estimate of time. Nobody read ba033720's model.

The command of 0.4.0 bypasses the new guards on moved rows and on a dataset that was created again.

Their leads that no other entry has, each seen once or only read:

- With a patched clock, four charges had no answer in the record. The two that were looked at were of expired tokens.
- Beside nodes of 0.4.0 under steady loads, `status --wait` took 25 to 65 s a step. On a very busy machine, nodes took up to 30 s to start after a power cut.
- A job waited eight seconds while it was quoted free. Under `dpf-n`, one waited though its quote said `runs_now`.
- `SELECT DISTINCT ON (COUNT(*)) 1` over an inner `LIMIT 0` gives no row at PostgreSQL's door. `RANGE $1 PRECEDING` is a syntax error. Two statements were described with other types than PostgreSQL's.
- If the reclaiming of space is the first to find a file of answers gone, no scrub starts. And 96ba3438 may not close its race.
- A shard that was away for 35 seconds fell behind in unlocking.

**Each set of testers has found new bugs, so expect more.** The guards on loads and the checks of open ends gave way most often.

The older checker fails 26 of its 57 scenarios as it is written. A copy gives guards, the audit's key and `--id-form`, and keeps its shifted clock and its copied memory out of the mark's stamp. A second reader found no rule changed. At e5133d42 it passed 47, with 274,819 jobs under 638 faults. Five failures are known issues: one ID for two requests, and a hold in doubt. Three expect an answer before it is stored. The other two fail at 0.4.0 too, on a token under a wrong clock and on the words that report a rollback.

## Scripts and tests that were changed

| Script | Why a copy was adapted | Second reader |
|---|---|---|
| `admit-accepts-…`, `admitted-user-stays-…`, `request-outlasts-…` | Their tokens need `email_verified`. | As strict |
| `retirement-lets-a-year-…` | Retiring half a year of spans is refused. | As strict |
| `interrupted-rebuild-…`, `restarted-shard-…`, `lost-vault-…` | A rebuild needs `--on-own-disk`, or `--config`. | A rebuild is now one request, so the first is no longer interrupted. |
| `spans-bar-restore-…` | Only 0.4.0 can set it up. | **Weaker:** it allows 40 days a year for 10, or it meets the open loss of rows after a retirement. |
| `restore-needs-whole-ledger-…` | It could not set up on 0.4.0 either. | **Weaker:** the restoring node's peak memory is read, and not limited. |
| `python-verifier-rejects-restored-ledger` | It needs the old allowance. | As strict |
| `rollback-brings-back-…`, `rollback-drops-a-rule-…` | Their rollback is now noticed, unless the mark loses its stamp. | As strict |
| The older cases `own-ask-counted-twice`, `replace-again-revokes-nothing` and `reuse-lost-on-policy-change` | Their set-up overwrites a setting, which now takes a guard. The copies say right, and still show their bugs at 0.2.0. | As strict |
| The older case `typo-without-note` | Its query is now refused free. | As strict: the refusal must name the value. |

The copies are not in the repository. `burst-keeps-more-days-in-a-row` and `continuous-enrolment-counts-overlaps` were faults of the manual, and only that changed. Some scripts say right because the query is now refused free.

Second readers found the changed tests as strict, with these exceptions. Two tests of slow writes of answers now cover only clusters with a vault. Two tests of an unmounted vault no longer cover the default allowance. The model in `test/together` always gives `--allow-fewer`, so it misses the new stops. An archive's unfinished jobs no longer have bytes to compare, since none was released. In `test/together`, a job at its quoted cost has 20 s of patience for 2, and each miss must be explained. fdd9ac61 changed its test's workload. Nobody read the later changes to the model of reserves.

These later changes are **weaker,** by their second readers. `bearsOut` lets any all-zero column excuse the refusal of an aggregate. The new model of spans runs 16 steps in CI, and not the 150 that it was written with. The test of an erasure's equal work compares allocations within 10%, and not bytes. `moved_test.go` no longer has a partition. Four bugs that were shown on real processes now have only unit tests, among them a migration's lost parcels.

So are these. Two tests of the store run without the shards' copies. The comparison of members caps the ends of queries that are refused. Several repairs of regressions, and `--final`, have no test that was seen to fail first. Nor have 6a8f326f, `restart-catalog`, c9b2322b, the late feed, the paused node's query and the pause between scans. 96ba3438 has no test, since its race was only read. Two sample questions gained a `LEAST`. The late feed and the parameter's upgrade have narrower tests than their scripts were.

Seven later scripts said right only as copies that their fixers adapted, which had **no second reader** and were not kept: `demand-buys-a-table-…`, `refused-load-after-…`, `leaders-replacement-…`, `row-moved-…`, `append-that-spans-…`, `unnamed-spans-…` and `only-unnamed-drops-…`.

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
| ce5d65cf | `TestHarmedDiskIsRepaired` timed out | Most likely [a scrub's unbounded rest](bugs/stall-multiplies-a-scrubs-rest.md), which is fixed |
| d8449e01 | Two tests of `segmentstore`, under the race detector | A data race between two new fixes, mended in f2f4ca0b |
| f7af8178 | `TestAPersonIsOneUserWhoseGroups…` | [A first sign-on that met its own copy](bugs/first-sign-on-meets-itself.md), which is fixed |
| 33ca1234 | `TestARebuildSaysThatADamagedRecordAwaitsItsLeader` | [A starting node made the vault count as bad](bugs/starting-node-makes-the-vault-bad.md), which is fixed. |
| e5133d42 | Two rounds of `TestAllFeaturesTogetherKeepThePromisesUnderFaults` | [A live connection's job was cancelled](bugs/live-connections-job-is-cancelled.md), which is fixed. The unchanged test then passed eight times in eight. |

These failed outside the whole suite:

| Test | Cause |
|---|---|
| `TestAQuoteIsFreeOnlyIfItsLargeAnswerIs` | A bug, fixed in 5876deb8 |
| The test of 34e4b8e0 | Its set-up, mended in 371abc97 |
| A twin of `nearly-accurate-answer-keeps-a-job-waiting.py`, once | By inference, its set-up came before the scheduler's first step. The script now waits for that. |
| The new test of stray files in the vault | It could pick a file that was still in use, which 782de868 mends. |
