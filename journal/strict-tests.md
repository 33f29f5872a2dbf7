# Making the weakened tests strict again

Releases 0.5.0 to 0.7.0 each listed tests that a change had made weaker. A reader who wrote none of them put each old check back and ran it.
Where it failed, either the system was wrong or the old test was. One check found [a bug](bugs/quote-of-a-logistic-fit-is-too-narrow.md), and one open bug had lost its test.

Every statistical test here has fixed seeds, so none fails by chance while the code stays the same.

## Verdicts

| Test, and how it was weaker | With the old check | Verdict |
|---|---|---|
| **Statistics** | | |
| A quote's width: 1.2 for 1.15 | Failed at 1.16 | **The system was wrong.** Mended, and restored. It is now 1.09. |
| A rare covariate in Poisson's fit: 0.75 for 0.8 | Failed at 0.79, with a standard error of 0.05 | Raised to 0.78, so **still weaker.** The bound is on intervals that are too wide, which is [a recorded cost](measured-intervals.md). The bound on narrow ones never changed. |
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
| `test/limits` counts `node_failure` and XX000 as faults only with `-all`, since 90b86931. | Not run | **Still weaker.** By its commit, a starved catalog upset that test. Giving such an error a code of its own would let the check return. |
| All the others | | As strict, by reading. They follow a mended behaviour, lost a gate for 0.5.0, moved, or gained checks. |

## Tests that had never been seen to fail

| Fix | Without it |
|---|---|
| [A hand-back in an outage](bugs/hand-back-in-an-outage-hides-balances.md) | Its test fails if `Stays` is always false. Nothing tested that a leader heeds it, and `TestAMachineThatStaysIsNotHandedToThePreferredNode` now fails if it doesn't. |
| Loads: cc312749, 4145aabe, 9270c8f6, 0470a258, 603aa716 and 38d25191 | All 13 of their new tests in `upload` fail on the commit before. One had to lose a line that names a new constant. bcef6f89 added no test. |

## Not done

- The leak that was planted in builds was not looked for again. That needs a quiet machine.
- The 16 scripts that are marked `large` were not run. They stay behind `-large`, since each takes minutes of several cores.
- The other adapted copies of outside scripts were not read.
