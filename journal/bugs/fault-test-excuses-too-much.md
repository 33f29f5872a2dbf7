# The fault test excused more than the promises do

**Found by** the reader of the journal and the documents. Outside trials also found bugs under faults that the test never made.

| It excused, or missed | Now |
|---|---|
| A hold, whenever any shard had no majority | Only while the hold's home or its holder has none. The upper bound from balances still excuses any shard, as a balance needs them all, but each balance that shows a hold is now judged too. |
| Every later 401 of a user, once a revocation had timed out | Revocations name themselves, so one can end only the tokens that it was made against. |
| A load that failed: no other rows were loaded over it | They are, so a late commit would show as `wrong_value`. |
| Requests that arrive after later ones | After each revocation and limit, every node gets an older change that would undo it (`late_change`). |
| Appends that collide | Three feeds append tagged rows to one day, keeping repeats, and do as each error says (`append_miscounted`). |
| Cuts that outlast a commit's timeout; removals during a cut, with more nodes than replicas | `outage_test.go`, under the storm's traffic |
| No job waited five minutes, so promise 5 could not fail | With `-outage 5m30s`, jobs wait and are unlocked throughout one fault, and each has five minutes. |
| A wide job among narrow ones, on many shards | `TestAWideJobThatRanksFirstRunsUnderAStreamOfNarrowOnes`, on 40 |

**Tests.** The checker's doctored records have a case for each new or stricter rule. One old case, a 401 after an earlier
revocation that went astray, now expects `token_denied`.

**Cost.** A plain `DELETE` of tokens is no longer sent by the storm. Its late delivery is a known issue with a script of its own.
The long outages run beside the other tests in CI, and mostly sleep.

**Checked** by a second reader: every rule that changed is at least as strict as before, and the plain `DELETE` is all that the workload lost.
