# Making the weakened tests strict again

Releases 0.5.0 to 0.7.0 each listed tests that a change had made weaker. A reader who wrote none of them put each old check back and ran it.
Where it failed, either the system was wrong or the old test was. One check found [a bug](bugs/quote-of-a-logistic-fit-is-too-narrow.md), and one open bug had lost its test.

Every statistical test here has fixed seeds, so none fails by chance while the code stays the same.

## Verdicts

| Test, and how it was weaker | With the old check | Verdict |
|---|---|---|
| **Statistics** | | |
| A quote's width: 1.2 for 1.15 | Failed at 1.16 | **The system was wrong.** Mended, and restored. It is now 1.09. |
| A rare covariate in Poisson's fit: 0.75 for 0.8 | Failed at 0.79, with a standard error of 0.05 | **The test was wrong.** It took an open interval for an error of 0, and one NULL estimate would have made it pass whatever the others were. The closed intervals of 1,200 cohorts give 0.82 ± 0.02. It now has 240 cohorts and 0.8 again, on the closed ones, and at most one in 20 may be open. The number of cohorts was chosen after those figures: the first 120 give 0.799. |
| The hard family: 14 of 20 for 16 | Passed | Restored. With new draws it would fail one cell in 400, so a kind that misses gets 100 cohorts and must reach 87. |
| A mean in a wide range ran without noise. | Passed | Restored |
| `TestRegressionsAgreeWithR` took any one note. | The old one allowed no note, and fits now say that they are weighted. | It demands that note. |
| The exact loss had no lower bound for fits. | Not run: it asks one patient to be the worst in every pass. | Stricter on both sides. Each pass's worst loss is summed, and must be 0.4 to 1 of the price. Fits reach 0.55 to 0.79. |
| **The planner** | | |
| The oracle of outer queries took a range where a key is NULL. | 47 of 243 plans list fewer groups, since such a group shows only if it has rows. | Exact again: those plans now run on PostgreSQL's 48,384 patients, and all agree. |
| Outer means: a fifth may be refused, for a tenth. | 13% are. | The old floor was met only by counting groups that can't exist. Now a sixth. |
| A near `max`: half may be refused, for a third. | 48% are. | The old floor was met only by taking a real end for an open one. Kept, since it is tight. The far `max` now needs four fifths, and has 85%. |
| The generator of thresholds took two more refusals. | None occurs in the suite's 600 queries. | Restored there. Longer runs may have one in 400. |
| `FuzzPlanner` matched no shared tables. | Passed | Restored |
| The pipeline's jitter: over 0 for over 64 µs | Failed at 6.6 µs | The old figure was that of day blocks. Two costs must now buy different jitters, and another node must give each. |
| **Storage** | | |
| `TestSegmentsFitTheirNoisyShape` had wider limits. | Failed: its own rows broke the schema, which a build now refuses. | The old limits are back, with rows that keep them. |
| The bucket's model ran no merge of 0.6.0. | Passed | Restored, for a third of merges |
| The model of spans runs 16 of 150 steps. | All 150 passed, in 12 minutes on shared cores. | Too long for the suite, so it stays behind `-model.steps 150`. |
| The race detector's storm builds no unread slabs. | Not run | Right, by reading: the same storm builds them without the detector, and the storm in lanes builds under it. |
| `cut-file-loads` showed only a cut at a row's end. | It still shows, if a schema lacks `end_with_newline`. | That open bug had no test. Restored as `cut-in-the-last-field-loads`. |
| `patient-correction-ignored-without-a-stop` passed by another stop. | It says BUG, since it takes a held load for an ignored one. | A new script in `mended` demands the right stop, of a steward and of a token. |
| **The ledger and the vault** | | |
| The three stores' simulation: 8 seeds for 12 | 64 passed. | Restored |
| Half of the vault's seeds have an allowance, for three quarters. | | 60 seeds for 40, so as many have one. |
| The simulation excuses jobs that need a project's returned budget. | 200 seeds passed without the excuse. | Kept. [The rule for outages](projects.md) holds such a job back, so the old check would fail a right system in some seed. |
| A drill fails only if a file has one copy. | | Right for the command, since a writer can die before its third write, and it reports the count. After a store is refilled, `test/restore` now waits for that count to be 0, and long rounds of `test/together` demand it. The short ones **still don't.** |
| Four restores pass `--without-store`. | | Right, by reading: each lacks a store or has an old one, and `stores_test.go` demands the refusal without the flag. |
| `moved_test.go` had no partition. | Passed | Restored, beside the kills. A retry may get the first answer's bytes, but no others. |
| `ration bench` took a job of unknown outcome at its whole cost. | Wrong only if a load replaces rows during the run | Restored for all other runs. No test gives it such a job. |
| **`test/together`** | | |
| It always gave `--allow-fewer`. | | Half of the loads that surely remove rows are first sent without it, and must stop. Four short rounds and a long one passed, with 53 such stops. |
| It allows a former alarm. | | Right, by reading: the message is true, and passes only while a disk is emptied and no other alarm is up. |
| A shared table after an erasure need only lie between two counts. | | Right, by reading: each day's table may be from before or after the erasure, so either end can occur. |
| **Changed since 2a3c9f8f,** through f053f2ad | | |
| Two tests of jobs that wait for an upgrade were deleted with the code for 0.5.0. | The gate stays for 0.6.0, and no test of the pipeline had it. | Replaced by `TestNoJobGetsTheWrongAnswerOfAnOlderSamplerDuringAnUpgrade`, which fails without the gate. |
| `TestExactSharedTablesGiveWhatAScanGives` took its truth through the blend's own path. | Passed where no group of NULLs is hidden | Restored there |
| `TestALargeExcerptFromBeforeAnUpgradeKeepsItsBytes` was deleted. | This release can't write such a record. | Right, by reading: a retry reads it as it reads a small excerpt. |
| Four tests added `sex IS NOT NULL`, and the largest product is one facility smaller. | | Right: a key now has a group for NULL, which `stray_test.go` tests. |
| Five tests of `test/restore` set `EndsBroken`. | | They skip only an audit that they never had. |
| `neighbours_test.go` masks the security log's count, and the admin's requests for the status. | | Right, by reading: the test's own polling sets both, and all other lines are still compared. |
| `test/limits` counts `node_failure` and XX000 as faults only with `-all`, since 90b86931. | Passed three times, twice with 16 busy loops on its four cores. **The check of XX000 never could fail,** since no node sends that. | Both protocols now look for `node_failure`. It fails the test if it comes again in three tries alone, or at once with `-all`. So one that only a flood causes is **still missed** without `-all`. What a starved node once failed on is unknown. |
| All the others | | As strict, by reading. They follow a mended behaviour, lost a gate for 0.5.0, moved, or gained checks. |
| **Changed since f053f2ad,** through e5bbedae | | |
| `hold-outlasts-30-seconds-with-a-vault` binds its IDs. | | As strict. Only its set-up changed, and it still demands both holds before it times them. `vault-that-goes-back-loses-a-veto` and half of the simulation's seeds have IDs that are not bound. |
| The upgrade tests no longer expect a grouped answer to be reused. | Wrong now, since such an answer may lack a group | Stricter: it must be reused until the upgrade ends, never after, and keep its bytes. An ungrouped one must be reused. That last check passed over any archive without the question, and now only 0.1.0's may lack it. |
| The silent upload announces 17 MiB, for 200. | The node refuses 200 MiB at once. | As strict only while 17 is the most that the node takes, which nothing checked. It now demands that 18 are refused. |
| `TestAMachineLearnsWhenEveryVoterFollowsIt` demanded that a rejoin counts as a change of members, and now that it doesn't. | | Right: it follows [a mended rule](bugs/lost-disk-keeps-a-full-vault-full.md), and still demands the notice for a lost vote. It passed 90 times on starved cores. |
| An OMOP draft no longer takes a shared visit ID of 0 for missing. | | Right, by reading: the text is as exact, and a new test has both outcomes. |
| The simulation calls each failed write of an intent an outage. | | As strict: it excuses what it did before. So only scripts show that a slow vault excuses nothing. |
| Five harnesses let a mark be gone before they delete it. | | No check rests on that. |
| The limit on a type's methods | | Stricter: the old count stands, beside a new one. |
| All the others | | They only add cases, or options that are off unless a test sets them. |
| **Changed since e5bbedae** | | |
| `TestOnlyAnAnswerThatSampler1GotRightCanBeReused` now has a cap that leaves noise. | | Right, by reading: an answer with no noise may have lost digits, which a script of its own covers. |
| The console's test of an abandoned job mocks `answer_unavailable`, for `finishing`. | | As strict, by reading: a new case has `finishing`. |
| Three new scripts of slow vaults and hung disks are marked `large`. | Not run | Nothing is weaker, but the suite skips them. Short tests cover a home that can't commit, and a quick write between slow ones. |

## Tests that had never been seen to fail

| Fix | Without it |
|---|---|
| [A hand-back in an outage](bugs/hand-back-in-an-outage-hides-balances.md) | Its test fails if `Stays` is always false. Nothing tested that a leader heeds it, and `TestAMachineThatStaysIsNotHandedToThePreferredNode` now fails if it doesn't. |
| Loads: cc312749, 4145aabe, 9270c8f6, 0470a258, 603aa716 and 38d25191 | All 13 of their new tests in `upload` fail on the commit before. One had to lose a line that names a new constant. bcef6f89 added no test. |
| [The pause before a merge](health-under-loads.md#the-pause-before-a-merge) | Its test fails with the old formula. Nothing tested that the last sleep is cut short too, which `TestTheLastPauseBeforeAMergeEndsWithThatMinute` now does. |
| [The status's check of lineages](bugs/status-overlooks-a-rival-lineage.md) | `TestSummarize` fails. |
| [The type of the vault's tags](bugs/gateway-page-passes-for-s3.md) | `TestAGatewaysPageIsAnOutageWhateverItsStatusAndHeaders` fails if an empty ETag makes a tag. |
| [The schemas' share of memory](bugs/largest-inputs-pass-a-nodes-memory.md) | Its test fails without the check, but calls it directly. `TestANodeRefusesSchemasBeyondTheirShareOfItsMemory` now fails if a node sets no share, or an update skips the check. |
| [Repeats of IDs over a slow vault](bugs/faults-of-intents.md#a-slow-vault-kept-two-shards-writing) | Each of its two rules now has a test on a scripted clock, which sees 30 repeats a minute without it. |

## Changes of 0.6.0 that had no second reader

[Its aims](aims-of-0.6.0.md) list them. These verdicts are by reading each commit and today's code, unless they say otherwise.

| Change | Verdict |
|---|---|
| A restore's need of three stores | Sound. An order is read, written and claimed only in unanimous rounds, and a lead from a majority's round is not reused for one. |
| Lent places | Sound. The window's mutex guards the count, and loans and debts share one bound. |
| The wait for a place after a charge | It shows nothing about rows, and ends after two minutes. **A lead:** any job's wait counts as progress for all jobs of its node, so a steady stream of them could keep a stalled scan from being given up. A hung disk is noticed in another way. |
| The choice of a holder | The argument holds: a holder's speed is noted only from scans in lanes, with their delay. Its weights were not checked. |
| Jitter with marks | Sound. A job holds its marks before it takes its jitter, and one that it must make counts in every tier. |
| Scanning on all cores | Sound. One thread never scans, and the copy of a column to memory pauses like the rest of a build. |
| The fits' open intervals | They use only noisy totals, so they cost no privacy. Their formulas were not derived again. [Measured intervals](measured-intervals.md) and testers have tried them since. |
| Reuse after a rollback | Sound. A node that lacks a pin's history says nothing, so the home neither reuses nor charges on its word. |
| Jobs during an upgrade | Deleted with the code for 0.5.0 |
| A request's wait for a folder | Sound. It comes before any charge, is bounded, and wakes only on the catalog's versions. |
| The timeline's logging | Sound. `scan`, `worked_us`, `total` and `cold` all end after their delays. |
| Whole writes to S3 | Sound. It copies only a body of a known length, and closes the original. |
| The splits of types | **Not read.** They move thousands of lines. |

Nobody had tried the last fixes of 0.5.0's bugs either. The outside scripts of this release were written against them, and the loads' tests are in the table above. The tests of a former analyst's job in the console and of a waiting query's outage were still never seen to fail.

Three stores' labels and copying now have a simulation, and a tester has run `disk vouch --all`. **Still in no simulation:** views, statistics, PostgreSQL's catalog, the healer and large free answers.

## Not done

- The leak that was planted in builds was not looked for again. That needs a quiet machine.
- The 16 scripts that are marked `large` were not run. They stay behind `-large`, since each takes minutes of several cores.
- The other adapted copies of outside scripts were not read.
