# Why a question keeps three names

## The problem

Release 0.6.0 charged some questions twice because reuse, excerpts and PostgreSQL's series each had their own idea of "the same question on the same data". Each case was mended by itself. The aim was then one name, derived from the bound query and the tables that it reads, in place of the others.

This is the result of reading them side by side. No code was written, since each merger fails on a plain example.

## The names

| Name | Two requests share it if | It decides |
|---|---|---|
| The fingerprint, `resolved.fingerprint` | Their answers have the same columns and rows. | Reuse, which gives the stored bytes |
| The whole's signature, in `query/free` | Their scans add up the same totals. | Excerpts, which compute new bytes from those totals |
| The request's text, `identityOf` | They have the same SQL, days and cost. | Retries, and a series' IDs |

| Merger | What breaks |
|---|---|
| Excerpts by the fingerprint | A grouped count and its top ten have different answers, so the second would pay. |
| Reuse by the signature | The top ten would get the whole answer's bytes. Cohorts, percentiles and statistics have no signature. |
| A series' IDs by the fingerprint | An ID names one text, which its receipt signs. A second spelling would get 409, and go on to the next ID. With reuse off, every stored series would also pay again after the upgrade. |

The first two can't drift apart on a mended query. A mend that changes the totals changes the signature, which is a hash of the scan. Any other changes only what is computed from them, and an excerpt computes that afresh.

## What is shared, and what is not

A series asks the fingerprint whether an update has changed its question, and the plan's rules whether a release has mended it, as reuse does. All three take the tables that are read from `prepared.tablesRead`.

Two rules are still written twice:

- **Which loads end an answer:** `vintageOf` on a shard's copy of the loads, and `Dataset.HasChangedSince` on the catalog's. They differ on purpose in one way: a series asks again after any erasure, and reuse then says whether that is free.
- **Which updates change a question:** `resolved.updates` and `selectPlan.meaningSince`. Both go into stored hashes, so a common one would be a third beside them until no stored answer is of use.
