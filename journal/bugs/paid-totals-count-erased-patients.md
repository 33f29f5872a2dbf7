# Paid totals counted erased patients that nobody had allowed

By default, a new job could get a free answer that counted erased patients. A tester of privacy found two more ways.
Choosing `end` and then `keep` brought ended totals back. And after a retirement, a total outlived 300 of 1,000 patients under a note that said 1%.

**Cause.** The default was `keep`. `end` moved no horizon. The 1% was of everybody who ever had a row.

**Fix.** [An erasure suspends totals until a steward chooses, `end` is final, and the 1% is of a lower bound](../paid-totals.md#what-release-070-changed).
`TestPaidTotalsThatCountErasedPatientsEndForGood`, `TestPaidTotalsOutliveErasuresOfUpToAHundredthOfThePatients` and `TestTotalsOutliveAHundredthOfThePatientsWhoAreSurelyLeft` show it.

**Cost.** Jobs pay for what was free until the steward chooses. Under `keep`, totals end far sooner in a dataset that retires days or removes rows.
