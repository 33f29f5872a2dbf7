# An ID with a prefix became two patients when some of its hyphens were dropped

**Found by** a trial of loads. `MRN-623-832096` and then `MRN-623832096` loaded with exit 0, and 300 people were 600 patients.

**Cause.** Marks were counted only in IDs with no letters. In the others only their kinds were compared, and one hyphen was left.

**Fix.** The marks that follow a group without letters are counted in every ID. The counts must agree, unless the dataset has letters after digits, where a group can lack letters by chance.

**Cost.** It stopped sound IDs such as `F-1000` beside `F-1001-1`, and missed others. [A simpler rule](regrouped-ids-after-letters.md) has replaced it.

**Test.** Three more pairs in `TestIDsOfTwoFormsStopALoadOrTheNext`.
