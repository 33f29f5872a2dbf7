# The console read `0,01` as 1

**Found by** a trial of the console, which typed `0,01` as ρ and was charged 1. `1/100` was read as 1100. The trial of the clients then typed `7,5` into a steward's
"% of the cap", which opened 75% for good, and `0,01` as a limit.

**Cause.** Chromium's `<input type=number>` drops the keys that it doesn't know, so the page never saw them. The tests pasted values, and never typed.

**Fix.** Every number is a text field, and `readNumber` takes exactly one plain number or nothing. A comma is refused and not guessed at, as `1,000` has two readings.
The fields lose their arrows.

**Test.** `TestTheForm/reads-no-number-as-another` and `TestTheStewardsForms/read-no-number-as-another`, key by key.
