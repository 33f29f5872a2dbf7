# Folding case and zeros merged different people

**Found by** a trial of the clients, in [the fix for split patients](id-spellings-split-patient.md). `17.01` and `17.1` became one
patient, and so did IDs in base 62 that differed only in case and came on different nights.

**Cause.** Zeros were cut after a point too. Twins in case were looked for only within one file.

**Fix.** Zeros after a point stay, so those two are two forms. A first load stops at an ID with both cases after a digit, and asks whether
case counts. Asking at every ID of mixed case was rejected, as `Pat17` and `McCoy17` are ordinary.

**Test.** `TestFoldingAsksBeforeItMayMergePeople`. **Cost.** Base-62 IDs need `--exact-ids` on the first load.
