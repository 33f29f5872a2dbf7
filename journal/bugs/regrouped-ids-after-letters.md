# A dropped hyphen still split an ID that had letters in a later group

**Found by** a trial of the fixes to loads. `H1-MRN-240-891` and then `H1-MRN-240891`, or `NYU-MRN-240891` and then `NYU-MRN240891`, made 600 patients of 300 people, with exit 0.

**Cause.** [The first fix](regrouped-ids-split-patient.md) counted only the marks after a group without letters, and gave up if any ID had a letter after a digit.

**Fix.** Every mark counts: IDs with as many letters and digits must have as many marks. That also replaces the rule for two spaces in a row.

**Tests.** Five more pairs in `TestIDsOfTwoFormsStopALoadOrTheNext`.

**Cost.** Sound IDs whose lengths happen to agree, such as `F-10000` beside `F-1001-1`, or `ST-MARY-1000` beside `EAST-100100`, need `--exact-ids` once. The condition on length [was a mistake](regrouped-and-repadded-ids.md), and is gone.

**Limits.** The trial also saw `P240891` beside `P240891A`, and `0240891` beside `240891A`, load as two patients. By the manual's rules they are: other letters make another ID, and a letter may take a digit's place.
