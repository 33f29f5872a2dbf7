# An ID that lost both hyphens and padding became two patients

**Found by** a trial of the fixes to loads, as a regression from [the last fix](regrouped-ids-after-letters.md). `MRN-000-091-644` and then `MRN-91644` made 600 patients of 300 people, with exit 0.

**Cause.** That fix compared the marks only of IDs with as many letters and digits, and padding counts among those.

**Fix.** All IDs of a dataset have as many marks, whatever their length. Dashes and spaces beyond ASCII count too.

**Test.** Four more pairs in `TestIDsOfTwoFormsStopALoadOrTheNext`.

**Cost.** Sound IDs with unequal numbers of marks, such as `ST-MARY-17` beside `EAST-17`, need `--exact-ids` when a new form first comes, also in a dataset of 0.2.0.

**Set aside.** Comparing only the marks before a digit would spare those, and miss `NYU-MRN-017` beside `NYUMRN-17`. A stop can be overruled, and a split patient can't be joined.
