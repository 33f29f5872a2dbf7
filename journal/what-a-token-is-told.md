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

That would end the probes of a patient and of a key. It is not built. No design ends [the probe of an erasure](rows-that-go.md#a-token-and-an-erased-patient), since 1 would keep a record of the erased patient's visits.
