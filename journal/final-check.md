# The final check of release 0.4.0

Somebody who wrote none of the product recorded what clients send and get while nodes fail under load, and checked that record against [the promises](../docs/promises.md).
[The check of 0.3.0](outside-check.md) has its own entry, and so has [the design of this one](all-features-together.md).

## To repeat it

Run these as root, with the programs that `.ci/run` installs on the `PATH`. A long round takes four to five minutes.

```bash
go test ./test/together -timeout 0 -count 20                            # the short round of CI
go test ./test/together -v -timeout 0 -rounds 10 -power-cuts
go test ./test/together -v -timeout 0 -rounds 5 -power-cuts -no-vault
go run ./test/faults/cmd/faults --rounds 3 --duration 100s --rate 200
```

## The runs

Each round took a recent build, from 28aea9f5 on. The last short round ran on f136b0f2, and the last long one on f136b0f2. So the totals below are of many builds. The check was [repeated after the last fix](#after-the-last-fix).
All ran on one 32-core machine, whose load other work kept between 45 and 985. None ran on an idle one.

`test/together` runs six nodes in three zones, with 15 analysts and a dozen sources that work without a break.
Of its short rounds, 84 ran on two cores and 57 kept their files in memory. "Repeated" rounds had the short round's kinds of fault, with four restores each.

| | Short | Repeated | Long, with a vault | Long, with none |
|---|---|---|---|---|
| Rounds | 251 | 6 | 12 | 10 |
| Jobs | 75,798 | 4,934 | 40,818 | 57,668 |
| Identical retries | 108,918 | 5,431 | 44,059 | 63,831 |
| Answers over PostgreSQL's protocol | 2,095 | 116 | 1,163 | 1,861 |
| Loads, erasures, retirements and updates | 13,372 | 910 | 6,086 | 6,125 |
| Days spent to the last digit | 1,959 | 79 | 207 | 12 |
| Jobs turned away at their quoted cost | 0 | 0 | 0 | 0 |
| Faults | 753 | 66 | 141 | 146 |
| Of those, restores | 251 | 24 | 28 | 0 |
| Of those, power cuts | 0 | 0 | 28 | 28 |
| Longest wait while its shards had majorities | 15 s | 2 s | 8 s | 15 s |

One of these rounds broke a rule, `false_alarm`, through a log line that was true.

| Other checks | Build | Result |
|---|---|---|
| `test/faults`, three rounds of 100 s at 200 jobs a second | 24a31bad | No violation in 74,861 jobs under 126 faults |
| An independent checker that was written for 0.3.0, and is not in this repository | a55d16bf for 14 scenarios, and 24df4c32 for 43 | 55 of 57 scenarios passed, with 278,516 jobs under 587 faults. It excused the limits that the manual states. Its scenarios for idle cores were not run. |

That checker's nodes needed `disks: temporary`, since an emptied disk now waits to be called new. Its two failures:

- A rolling upgrade went on loading with the old release's command, which upgraded nodes refuse. The scenario passed at 24a31bad once it changed to the new command at that refusal.
- A machine with no vault was rolled back with its memory, which the manual forbids. One charged job lost its rows, and the status said so. Release 0.3.0 fails there too.

## After the last fix

These ran on c58eb5d9, which has the release's code. No product code changed afterwards.

| Check | Result |
|---|---|
| Four long rounds with a vault | No rule broken, in 23,158 jobs under 54 faults. Of those, 11 were restores and 6 power cuts. |
| Three with no vault | No rule broken, in 22,766 jobs under 51 faults, with 16 power cuts |
| `test/faults`, three rounds | No violation in 74,205 jobs under 117 faults |
| The independent checker's five scenarios of hung, idle and throttled nodes | All passed. Its other scenarios were not repeated. |
| The 120 cases of earlier bugs | 115 are right, and [five no longer fit](aims-of-0.4.0.md#known-bugs). |

## A second reading of changed tests

| Change | Verdict |
|---|---|
| A job that waits again after a restore is dated by its place in the log (a55d16bf) | Wrong before: a job that was sent before a change need not see it. The new rule is stricter for all other jobs. The failed run's record was not kept, so it matches by its symptoms only. |
| One job in a round may miss its quote (e7b1389a) | Looser, but wrong before, since a quote reserves nothing. A quote that is always too high still fails at the second try. No round has used this. |
| A node that reaches no keeper may log so (b9fb39f4) | Wrong before: that line is true when two nodes are down. |
| Two planted bugs move to a run that aims at them (581805ac) | As strict. Each must still be caught, by the same model. |
| A lost site is judged by the limits that it can have heard of (ba68172b) | Wrong before. The check of the cap is unchanged. |

`TestSilentNodeIsDownUntilItAnswers` failed once. Bytes that were read just before the silence can be heard after its one frame is sent, and any bytes count as a sign of life. It now lets them arrive first.
With a delay of 2 ms planted in each read, the old test failed 12 of 1,200 runs, and the new one none.

### The changes against flaky tests

Somebody who wrote none of them read every change to a test or a harness from 2dad7210 to ee37daaa, and two earlier ones. The question was whether a bug that the test caught before could now pass.

| Change | Verdict |
|---|---|
| The copy of `missed-step-starves-job` with shared tables off | **Weaker.** It fails on 0.2.0, but passes on today's code with `catchUp` taken out, since the large job now costs so much that the small one goes first. A stricter copy is described below. |
| Tests of restores allow for outages that stalls cause (035c173b) | **One step was weaker,** since a revocation gained time to reach the vault before the kill. 6cfadea1 mends that. The rest excuses only an outage that a node has logged, and one that never ends still fails. |
| Noise of 2 under an interval with no width (8ff8fccb) | **Weaker:** it excused noise of any scale there. c36e3ed3 bounds the scale. |
| The cohort mix's delays, and the margin of a window's price (1ce018a6) | Looser, because prices rose. f656e440 restores the margin, and the old limit for all but three shapes. |
| Waits for health accept slow nodes (6159655b) | As strict. Slowness now comes last in the status, so it hides no other problem. A node that stays slow still fails `Settle`, the end of `test/together` and the test of a slow leader. |
| Commands retry for minutes, and not for 15 s (6159655b, 81ca0532, 03403e9c) | Looser in time alone. The tests that bound an outage are unchanged. |
| Requests are repeated after a 503 or 58000 (76482731, 6a68ef44, 583f4bed, ee37daaa) | As strict on access and charges: a wrong success still fails, and so does a lasting 503. One needless 503, or a form of shared tables that ignores a click, would now pass. |
| Tests ask again for an offer (f2037658, dcc765c2, c6c64db2) | Wrong before, since a busy node may make none. A wrong offer, or never one, still fails. |
| A restore under load does not wait for answers to be handed over (d97251fe) | As strict. Faults come sooner, and the last wait excuses nothing. |
| Fixed seeds (a716644e, 33e01a88, 0b440581) | The same checks and numbers of cases. But CI now draws no new ones, also in the property tests of power cuts. |
| The client's tests on a false clock (5f476721, c6c64db2) | As strict, and one has lost its five tries. |
| An exact answer is checked by its receipt (2b5bdee7); an overtaken resume holds every upload (e33d631f) | Stricter |
| A disk is swapped at one stroke, and a rollback's answer is taken from its first reply (81ca0532) | As strict |
| Waits in place of sleeps, and ports or files of a test's own (1e571b13, 2e79ba0a, 87260243, cff7d77e, 406efc88, f9d87156, 45ac14a6) | As strict |
| Expectations that follow a change to the product (c8c1dd32, 2413bab5, faa3a452, fc4575aa, af4e32a0, d63887c1, 76c3c3b8) | Each pins the new behaviour. |
| The day blocks' tests wait 40 s from the last file that moved (3e06dfa3) | Looser in time alone. Files that never stop moving now fail only at the package's timeout. |
| The tests of a rollback that loses a reclaim are deleted (5f468e35) | Their steps are now refused, which a new test checks. None on real processes replaces them for a snapshot from before the vault. |
| All others | They only add tests, or rename things. |

The stricter copy has the crowd ask for 0.05 in place of 0.1, so the large job goes first again. It passes if the small job runs or no longer fits.
In three runs of each, it failed on 0.2.0, failed without `catchUp`, and passed on today's code. `TestAShardThatMissedAStepJudgesJobsAsTheSchedulerDoes` also fails without `catchUp`.

Repeating `TestNoDayPassesItsCapThoughEveryOldGroupComesBack` found a bug in 2 of 47 runs, most of which ended after the first restores. `ration restore` failed when the reply to its order was lost.
It looked for its own record, which a node may have claimed by then. It now looks for its epoch, and tries a failed write again. With every such reply lost, 1 of 12 runs failed before the first of those changes, and none of 12 after.

Somebody else read that reader's own changes, and the later ones:

| Change | Verdict |
|---|---|
| 6cfadea1, c36e3ed3, and the rule `reclaim_needs_vault` | Stricter |
| Two tests wait for their own earlier step (d27b9e78), and one connects before its silence (4478dcc0) | As strict |
| A slow leader may lead again if a sound node was logged as silent (d27b9e78) | Looser, but wrong before, since any node can win that election. |
| The product's changes in 2dcb6b26, 3d10fc8a, c5e68d87, 808fbc49, 16119218, 76c3c3b8 and 82ba41b4, and the argument that a reclaim needs a vault | No fault was found by reading. They had no trial by somebody new, apart from this check. |

## The promises

| Promise | Result |
|---|---|
| 1. No day passes its cap, also under slices and shared tables, and both verifiers confirm it | Held |
| 2. A reservation is all or nothing, and an abandoned hold ends within 30 seconds | Held while the job's home had a majority. **Broken** without one, which is [a known issue](../README.md#known-issues). |
| 3. No answer leaves before its charge is durable, and a retry gets the same bytes free | Held, also through power cuts. **Broken** in the rollback with memory above. |
| 4. A minority grants nothing, and says why | Held |
| 5. A job that fits runs within five minutes, and one that waits is told why | Held |
| No restore gives budget back, and an ID keeps its bytes unless it ended in an outage | Held |
| A job's first final state is its last | **Broken** as it was written: [a restore can revive a job](all-features-together.md#a-job-that-waits-again-after-a-restore) that ended in an outage. The manual now states that limit. |
| An ID names one request | **Broken** across a partition, which is a known issue |
| Paid, reused, excerpted and shared answers are right, cohorts included, and intervals cover | Held |
| PostgreSQL's protocol gives the job's answer | Held |
| A confirmed load, erasure or retirement binds and lasts, and a load applies once | Held |
| No day is reclaimed whose removed rows a job has read | Held |
| A revocation, a rule of access or a limit binds | Held |
| A node recovers by itself, and the cluster calls for a restore only after a loss | Held, but for one false error after a power cut, which is mended |
| The vault has all rows and answers, by a drill after each long round | Held |
| An erased patient's last copy goes; sign-on; the least wait; a vault in a folder; old machines that run on after a restore | Not checked here. Each has tests of its own. |
| Nothing but a paid, noisy answer depends on the rows | Not checked. A record of replies cannot show it. |

## Power cuts

A kill leaves unsynced writes in the system's memory, so it tests no sync. With `-power-cuts`, each node's data and configuration lie on an ext4 disk in a file, which commits only when asked.
A cut kills the node, copies that file, mounts the copy and deletes the node's marks in memory, as a boot does. Each round first proves on every disk that a cut keeps a synced write and drops an unsynced one.

The cuts strike one zone, four nodes, all six, or all six during an outage of the vault. They tear no sector, any sync also saves earlier renames, and the vault keeps its power.

Three builds that each lacked one sync were given two cuts of all nodes, with no vault and 40 s to recover:

| Sync left out | What the checker reported |
|---|---|
| The Raft log's | Frozen groups, and 12 unresolved jobs |
| The answers' | 209 answers with no copy |
| The rows' | 15 unresolved jobs, and loads that were never confirmed |

The first cuts of the true build found one bug. A keeper synced a file that the cut had torn, without reading it, and then logged the damage as an error of its disk. No rows were lost, and 7358929b mends it.

## Open

The things that [were seen once](limits-review.md#bugs-that-had-no-test) each have a possible cause, and did not come back. [Some doubts](aims-of-0.4.0.md#known-bugs) remain.
