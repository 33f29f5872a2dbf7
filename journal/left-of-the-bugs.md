# What is left of the bugs of 0.5.0

Each group of fixes had a tester who wrote none of it. They found over twenty more faults, which are mended. Nobody tried their last fixes, nor those of the hand-over, the late order and the waiting query's outage.

- **A missing day can still show one patient's rows.** `undeclared` mends it for new codes, but only in schemas that have it. Three cases in `test/known` still show it.
- **Some rows can count twice with no stop,** since a sound feed could send the same bytes: events with no key that are appended again with other values, and two senders who both give no source. The manual has both as limits.
- **A threshold on a function ties at about 12 digits,** and on a sum of quotients at 16. That is not strictly exact or refused. An outer query's own arithmetic is not checked.
- **A real end on or after a `max` that is ten years away counts as open.** With a nearer one, about one random query of spans in seven that 0.5.0 answered is refused.
- **Outer means over impossible groups were mended five times,** all but the first after a tester's find, so expect more. Groups that only the limits on a patient rule out still count.
- **A restore forgets a job that got only 202 in an outage of the vault.** A hold can last four calls to a slow vault, which passes 30 seconds once a call takes 8.
- `ration up` could call a backup serving, and two planted faults fail its old test. Which of them failed that test in 0.5.0 is unknown.
- Seen once and not traced: an answer that was bought again did not replace the lost one, so later askers waited, uncharged.
- With no test: a quote with no slice gets 409 under `max_cost` if the slice comes back before the job is sent. A mistaken rolling upgrade from 0.4.0 shows only as nodes that are down. `to_char` writes a year BC with a sign.
- Large free answers are in neither `test/together` nor the simulation. Several fixes of loads, and those of a former analyst's job in the console and a waiting query's outage, have tests that were not seen to fail first. The arguments for day blocks, open ends and ruled-out groups were written with their code, not before it.

## Scripts and tests that were changed

Of 344 outside scripts, 334 say right. The other ten say what they said at 0.5.0. Most ran at 4a2aa40c. These set-ups were adapted, in copies that had **no second reader** and were not tried on the releases with their bugs:

| Set-up | Scripts |
|---|---|
| `init --no-vault` | Those that use the libraries for sites, `init-twice-…` and `audit-export-name-…` |
| `vault decline` after an upgrade | Those that use `cold_upgrade` |
| `source declare` | `late-source-gets-…`, `late-source-load-…`, `resent-file-…`, `shared-patient-…`, `continuous-enrolment-…` and `first-source-…` |
| Starts from 0.5.0 | `update-during-upgrade-…` |
| Already unfit at 0.5.0 | Those of [that release's list](aims-of-0.5.0.md#scripts-and-tests-that-were-changed), `row-limit-…` and `small-append-…` |

`patient-correction-ignored-without-a-stop` says right only because another stop comes first. A token's load is now held where it stopped, which that script takes for its bug.

A second reader found the checks of `test/together` and the simulation stricter, except that a job now counts as stored once its entry is applied, and that half of the vault's seeds have an allowance, where three quarters did.
Other tests changed with the behaviour that they demand. These are **weaker:** the floors on how many random queries must run, for outer means (a fifth may be refused, for a tenth) and for a near `max` (a half, for a third);
the generator of thresholds, which accepts two more refusals; the pipeline's test of a job's jitter; and the planner's fuzz test, which no longer matches shared tables.

## Failures of the whole suite

These runs shared the machine with other work.

| Commit | What failed | Cause |
|---|---|---|
| 4aff255c | `lost-disks-bar-new-days` hung for ten minutes. | A node deleted an order that it read too late, and never replied. That is mended, with a test. The link is inferred from the ten minutes. |
| 4aff255c | `TestAnotherConnectionCancelsNoQueryOnAHungNode` | A waking node found no majority for a moment, and ended a waiting query. Mended. |
| cfc4ccd7 | The linter | Two faults in the new engine |
| a42d9f91 | `bench/peer-postgres` hung. | PostgreSQL did not start, most likely since another cluster had its port. The script now says so. |
| a42d9f91 | Three tests of long outages: a removal lost its majority, and holds lasted up to 56 s. | The load was over 700 on 32 cores, and groups elected leaders every few seconds. The records were not kept, so this is inferred. A [new wait in hand-overs](bugs/hand-over-loses-on-slow-links.md) may have added to it, and was narrowed. |

On a quiet machine the whole suite then passed at cce0495f, in 18 minutes, with those three tests unchanged.

Outside it, a round of `test/together` found a false alarm in the status, which is mended. `TestWithNoAllowanceARestoreUndoesNothingThatWasSaidInAnOutage` failed once, probably by its own race, and then passed 40 times.

While lanes and studies were merged, these failed too:

| What failed | Cause |
|---|---|
| The type checker | A fault in `bench/atlas` |
| The test of a budget's range in `httpapi` | It demanded the range from before wide charges. |
| Two tests of repeated scans, and one of uploads | Their stand-ins lacked a seed and a method that new code needs. |
| Three tests in `test/access` | New routes had no verdict in the test's table. And the client retried an operator's own demotion, which it then called failed. That is mended. |
| The simulation of segments had not ended after 14 minutes under the race detector, and was stopped. | Its disk in memory grew files of slabs one byte at a time. It now grows them in one step. |
