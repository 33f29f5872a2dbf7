# What is left of the bugs of 0.5.0

Each group of fixes had a tester who wrote none of it. They found over twenty more faults, which are mended. Nobody tried their last fixes, nor those of the hand-over, the late order and the waiting query's outage.
What they left was then judged item by item: does it lose data, pass a cap or answer wrongly under default settings?

**Mended,** each with a test that failed first:

- A threshold on a function tied with a constant of over 12 digits. [Such a test is now refused](precise-tests.md#the-rule).
- `to_char` wrote a year BC with a sign, and its text was taken to sort as the dates do outside the years 1 to 9999.
- A quote with no slice got 409 under `max_cost` if the slice came back before the job was sent. The job now drops the slice.

**Open bugs,** each with a test that is expected to fail, and a line in the README:

| Bug | Why it stays |
|---|---|
| A missing day can show one patient's rows. | [Hiding a stop lets wrong rows in](stops-that-leak.md). |
| A computed float ties with a computed threshold that agrees in 12 to 14 digits. | No fixed number of digits is exact for logarithms. With no margin, true ties would be missed, as PostgreSQL misses them. |
| An answer that is bought again does not replace a lost one after a change of leader. | Only the leader remembers that the old one was unreadable. To file every repeat would rewrite a question's list at each charge. This may be the fault that was once seen and not traced. |
| A hold outlasts 30 seconds while the vault takes no write. It can need four calls, so calls of 8 seconds do that too, which no test shows. | [Freeing it is not safe](default-allowance.md#holds-in-an-outage). |

**Limits,** which the manual states:

| Limit | Why it is no bug |
|---|---|
| Events with no key that are appended again with other values count twice, and two senders with no source share their IDs. | A sound feed could send the same bytes. |
| A real end on or after a `max` that is ten years away counts as open. | The schema declares that bound. With a nearer one, a query that could tell is refused, which is about one in seven of the random ones that 0.5.0 answered. |
| A sum of quotients ties at 16 digits. | PostgreSQL keeps no more of a quotient. |
| An outer mean counts empty groups that only the limits on a patient rule out. | It counts every empty group that the conditions allow. Those that they rule out were mended five times, so expect more. |
| A restore forgets a job that got only 202 in an outage of the vault. | Nothing was charged or answered, and a retry submits it again. |
| With one store and an allowance, a silent outage first stalls jobs for about 9 seconds. | It costs only time, and not under default settings. |
| `COMMIT` saves several views one by one. | Its error says how many were saved. |
| A rolling upgrade from 0.4.0 shows only as nodes that are down. | The changelog says to stop every node first. |

**Not checked.** An outer query's own arithmetic is not held to those digits. `ration up` could call a backup serving, and two planted faults fail its old test, but which of them failed it in 0.5.0 is unknown. Large free answers are in neither `test/together` nor the simulation.
Several fixes of loads, and those of a former analyst's job in the console and a waiting query's outage, have tests that were not seen to fail first. The arguments for day blocks, open ends and ruled-out groups were written with their code, not before it.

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
