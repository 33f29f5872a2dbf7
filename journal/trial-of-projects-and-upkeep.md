# A trial of projects and upkeep

A tester who wrote none of the product read each argument, and then used each feature from the manual.

## Leads from before

| Lead | Finding |
|---|---|
| With loads that replace, a replay found a day's spend above the sum of its answers. | The ledger was right. The replay's checker knew nothing of folds, and failed in the first night that was tried. It now takes the folds from an audit export, and each job's place among them from its receipt. Three nights on one to three shards then agreed. A job whose outcome is unknown now counts at its whole cost in the upper bound. |
| Does the yearly limit on rows hold when lost days are loaded again? | Yes, in 400 random histories with three losses each. A load counts the rows that are stored now, so restored rows get only the room that others have left. |
| `TestOnlyTheFirstScanOfALoadWaits` failed by chance. | The test was wrong, in 7 of 1,800 runs. It drew one of three kinds of scan each time, and one kind doesn't warm the patients' planes for the others. It now tries each kind in turn. |
| [Derived slabs](derived-slabs.md) and [steady scatters](steady-scatters.md) had no second reader. | No fault was found, by reading the arguments beside the code. No time was measured again. |
