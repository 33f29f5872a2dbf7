# An update split one value in two by its case

**Found by** a tester of loads and updates.

**How it showed.** `values: [f, m]` became `values: [F, M], ignore_case: true`. A later load stored 200 women as 100 `f` and 100 `F`.

**Cause.** An update keeps the values that the file drops, and compared the lists in exact case. A load takes an exact match first.

**Fix.** Where case is ignored, an update is refused if it drops a stored value and lists it in another case. Renaming the stored value was the other way, but rules, slices and analysts' queries name it.

**Cost.** The steward must keep the old spelling, or list both if both are meant.

**Test.** `TestAnUpdateCannotSplitAValueByCase`.
