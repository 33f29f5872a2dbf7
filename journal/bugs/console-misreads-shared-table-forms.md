# The forms for shared tables bought and saved what nobody typed

**Found by** a tester of the console, in Chromium.

| How it showed | Cause | Fix | Test in `TestTheBudgetPage` |
|---|---|---|---|
| `0,01` spent ρ = 1 on every day, and `7,5` saved 75%. | A browser's number field drops the comma. | Every typed number goes through `numbers.js`, and no number field is left. The form shows the price as it is typed. | `reads-no-number-as-another` |
| Save undid a change made elsewhere, and days spent again. | It sent every field, under a version that it read at the click. | It sends the percent only if that was typed, and only the columns that were added or taken out. It reads the version, then the list, and stops if the percent has changed unseen. | `saves-only-the-bounds-that-were-typed` |

**Cost.** One more read for each Save.
