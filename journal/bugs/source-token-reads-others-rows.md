# A source's token read diagnoses, found erased patients, and asked unseen

**Found by** a tester of privacy. A tester of the store found the last two below.

| How it showed | Cause | Fix |
|---|---|---|
| Five appends named the code in a row that a steward had loaded. | The token's rows were compared with those that have no source. | They [never are](../rows-that-go.md#what-a-sources-token-is-compared-with). The load stops by which days such loads covered. |
| A repeat beside one new row passed only if that patient was erased. | The stop on repeats read the real count of stored rows. | For a token it counts as if nobody were erased. |
| An abandoned load was still tried, and only a try that stopped left a record. | A commit that the catalog refused was not noted. | Every trial that loads nothing is noted as a stop. |
| Twelve sound corrections at once barred the token for a day. | "Another load came first" counted as a stop. | What follows from the list of loads alone is checked before the trial, and does not count. |
| In a table of patients, `--correct` and `--delete` changed nothing beside a row with no source. | The search for keys skipped such tables. | It includes them. A token stops by the list of loads. |

**Cost.** A token needs `--beside-unnamed` on days that were loaded without a source.

**Tests.** `TestASourcesTokenLearnsNoValueOfARowWithNoSource`, `TestASourcesTokenDoesNotLearnWhoWasErased`, `TestEachTrialThatLoadsNothingCountsAgainstASourcesToken` and `TestACorrectionStopsAtAPatientsRowThatItCannotChange`.
