# The documents disagreed in fifteen places

**Found by** the reader who listed the promises of 0.2.0.

**Cause.** A page stated a rule without the exception that another page had, or kept a sentence that a later change had outdated.

| The disagreement | Settled |
|---|---|
| A 4xx means that nothing was charged, but a 401 can end a charged job | In the code: such a reply has the state `unavailable`, and the clients report an unknown outcome |
| An equal share is yours at once, but it counts what was asked, and at most a quarter of the cap | The analyst's page says both |
| Who counts towards an equal share | Analysts with a token, by weight |
| The horizon, and 1/90 of a cap a day | The steward's page gives the pace |
| Whether a node starts on a full disk | It does. I also tried a first start on a full tmpfs. The operator's page and the unit were outdated. |
| More shards spread the answers | They spread the ledger's records. Answers are striped apart. |
| No endpoint gives another's answer or an exact count | The API's page names reuse, and what a load tells its steward |
| `--error` holds for every cell | For each cell |
| Loading a file again is harmless | It adds no row, except with `--repeats keep`, and it ends reuse |
| A charged job is always finished, and answers are kept | In the code: a revoked user's job is finished within an hour, and a lost answer is reported |
| What an audit shows | The opening of the auditor's page says that it rests on the answers that it is given |
| A node never stops by itself | The promise lists the three cases |
| Which role adds users and acknowledges a rollback | Each page names the other role |
| The operator's page has every alert | It now does. `TestTheOperatorsPageHasEveryAlert` keeps it so. |
| Clients stop at once on a bad certificate | They pass over that node, and stop if they can trust none |

No code changed for this entry, and the fixes "in the code" have entries of their own.
