# Keeping other rows out of what a token is told

## The rule, and where it fails

Nothing that a source's token receives should depend on rows that are not its own. `TestNothingThatIsFreeShowsAPatient` loads two clusters that differ in one patient, who is at every limit in a table of each kind. It compares each role's reply to every `GET` of the API that needs no job or user, to quotes and dry runs, and to a token's loads. It leaves out the status, the metrics, PostgreSQL's protocol and all timing.

Two replies differ. Both are a token's load that lacks a row which it sent before: that stops only if the row had found room. The known scripts add the bound on losses, an erased patient, and a key that has no source.

## Two attempts

Both were built, run and thrown away.

| A token's load is | The three known probes | What broke |
|---|---|---|
| judged by its file alone | All say right. | It loses stored rows with no flag (`TestASourceLosesNoRowWithoutAFlag`), doubles a keyed visit (`TestATokenSendsNoKeyedVisitThatIsStoredWithNoSource`), and is not held to the bound that answers quote. |
| judged only by the guards on removed rows, repeats and its own keys | The probe of a patient says right. | That only fits the script. The two replies above still differ, so the same question can be asked. The bound is not kept either. |

A lost row and a wrong answer can't be undone, so neither was kept.

## What a whole fix needs

1. **Each source's dropped rows, stored where no job reads.** The guards on removed rows, repeats and keys then go by what it sent. Those rows must be merged, cut, restored, retired and erased too. Rows that earlier releases dropped are gone, so their days would still answer the probe.
2. **Loads that are accepted and not applied.** A file that passes the bound only through other sources, or meets a key with no source, waits for a steward. So do all later loads of its source, and the token must see its days as loaded.

That would end the probes of a patient and of a key. No design ends [the probe of an erasure](rows-that-go.md#a-token-and-an-erased-patient), since 1 would keep a record of the erased patient's visits.

## A third attempt: a bucket of the source's own

Part 1 needs more than dropped rows, since `days_per_year` needs the source's own record of kept days too. So it was built in its most exact form, on the store of [the plain model](leads-loads.md#what-the-models-cover): a token's load is tried on a second bucket, which has had only that source's loads. The real command, guards and catalog ran on it. Two tokens sent random files for four patients, with two places each.

| Table | Loads that passed, as now | Of those, lost a stored row | With a bucket of its own | Of those, lost a stored row |
|---|---|---|---|---|
| Events | 189 | 0 | 174 | 0 |
| Keyed events | 177 | 0 | 172 | 1 |
| Spans | 184 | 0 | 185 | 1 |
| Keyed spans | 178 | 0 | 169 | 2 |

So part 1 alone removes confirmed rows with no flag, and was not kept. It would also store each source's rows twice. For events without a key it lost none, but the bound on losses must then either go by the real bucket, which keeps the probe, or be false.

**Part 2 can't mend that without a wrong answer.** Let a token move its stored visit of patient P to another day. If that day has room, this is an ordinary correction, and must load. If another source has filled it, the token must hear the same, and the nodes have only these choices:

| The nodes | That breaks |
|---|---|
| Store the row | The limit that every price rests on |
| Drop it, or one of the other source's | No stored row goes unless the command said so. |
| Keep the old row, or hold the load for a steward | A job after a confirmed load sees that load. |

So no design hides this from a token that is told when its load is in force. One that is only ever told "received" could be kept in the dark, but then no script could wait for its rows, and each stop would need a steward to pass it on.
