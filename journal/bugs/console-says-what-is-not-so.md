# The console and two commands showed wrong figures, or left out what mattered

**Found by** a tester of the console, in Chromium. The tests are in `TestChangesUnderAnOpenTab` and `TestTheBudgetPage`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job that was cancelled without a majority paid after sign-out. | Signing out ended the tries, with no word. | The sign-in page says so, without the job's ID. The job can still pay: a tab with no token cannot cancel it. | `says-at-sign-out-that-a-job-is-not-cancelled` |
| A paid job was "unknown" for ever once its column was hidden, and an open tab kept its CSV. | The 403 was taken for no reply. | A node denies a read or a cancellation only for an answered job, so `askLedger` returns that. A denied price has the answer on show read again. | `says-that-an-answer-is-no-longer-readable` |
| "Your share used" read 1,070% for 39.9%, and `ration budget` misled alike. | One day's spend was set against the least share of all days. | Each block has its own `share`. | `compares-spend-and-share-of-one-day` |
| "Nobody has spent anything" at 73.9% spent, also in `ration usage` | Usage listed only analysts. | It has `others`, for shared tables and write-offs. | `counts-shared-tables-as-spend` |
| Refresh showed the old days under a new time. | The loaded days were read once. | Each reading follows them, and Refresh reads the shared tables too. | `follows-a-load` |
| A source's token gave a script error. | Its role has no page. | The page says so. | `has-a-word-for-a-source` |
| A column's fullest values were cut with no mark. | The reply did not say. | It has `more`, which the console and the command show. | `marks-a-list-that-is-cut` |
| "Buy nothing" at ± 30 gave an answer at ± 100 with no word. | The offer ignored the earlier job's terms. | The offer and the result name both. | `says-that-an-earlier-answer-is-less-accurate` |
| 11/31/2026 in To showed all days. | An impossible date reads as an empty one. | Both pages use `dates.js`. | `shows-no-days-for-an-impossible-date` |
| Under load, that test showed "Failed to fetch" in place of the message. | A reply that the page dropped halfway failed with an error of another name, which was shown. | A dropped request always fails as dropped. | The same, on a busy machine |

**Cost.** Usage also reads the days' balances. Each reading of the budget page lists the datasets.
