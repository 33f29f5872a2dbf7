# The verifiers passed forged exports, and failed honest ones

**Found by** testers who edited exports and signed them again. Each row is named for its script.

| How it showed | Cause | Fix, in both verifiers |
|---|---|---|
| `anybodys-export-is-verified` | An export carries its own key. | Without `--key`, `--earlier` or `--answers` the audit fails. `ration audit export` prints the key. |
| `audit-passes-a-cap-raised-by-a-deletion` | A deletion made the verifier forget the cap. | A deletion after an earlier export with charges is `rolled_back`. |
| `audit-passes-a-rewritten-cap-if-unconfirmed` | Catalogs were compared only at the earlier one's full length. | They are compared at every change that both have. |
| `verifiers-read-different-caps` | `encoding/json` took `CAP` for `cap`. | Go reads names as they are written. A change needs its kind, user and unit. |
| `audit-passes-an-answer-with-edited-days` | The days were compared only if the reply had `from`. | Either end asks for both. |
| `audit-passes-dropped-purchases-after-a-made-up-restore` | A restore excused any missing purchase. | It does so only on a day with a write-off, and the answer is listed as not seen. |
| `lookup-answer-fails-an-honest-audit` | Only a dry run could lack a receipt. | So can an answer of lookups alone. |
| `python-verifier-rejects-restored-ledger` | Python took folded counters for the base. | It keeps the base apart. Go no longer counts a sliced charge that went on the base as a counter. |

A test of random forgeries then found that Python compared a receipt with the first shard's part of a job, and Go with its home's. Both rejected such an export, but reported different spend. Both now use the home's.

A tester of this change then passed off an edited answer as one of lookups, and found that Python took `"charged": false` for 0. Such a reply must now have no days. Nothing signs it, so a line that is stripped of its receipt and its days is skipped, as a line that is deleted would be. Its job then counts under *Not seen*.

**A made-up restore** with a tiny write-off could still hide a purchase from an audit with no earlier export and no `--strict`. A receipt now states what each of its purchases cost. Both verifiers count a forgotten one
against the write-off and the cap, once however many answers name it, and take a charge of another cost for a missing one. A job stores that part of its receipt, so a retry of an older job keeps its bytes.
Nothing can price the purchases in a receipt of 0.4.0, so such an answer stays under *Not seen*. The test is `TestAWriteOffMustPayForAForgottenPurchaseOnce`.
A tester of this found that a purchase counted twice if its own receipt was given too, which failed an honest ledger: `TestAForgottenPurchaseCountsOnceWhateverElseShowsIt`.
Another read that one which was bought again at the same cost was not counted at all, and needed no write-off. It now needs one, and is counted if only one of the answer's purchases could have been forgotten. Otherwise the receipt's one hash does not show which, and the answer is under *Not seen*: `TestAWriteOffMustPayForAForgottenPurchaseThatWasBoughtAgain`.

**Cost.** `ration audit verify FILE` with no option now exits 1. A verifier keeps a hash for each change of the catalog.

**Test.** `internal/audit/history_test.go`.
