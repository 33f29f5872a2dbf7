# `17` and `17A` loaded as two patients

**Found by** a trial of loads. A dataset had the counter 1 to 1,500, and an append named 900 of those people with a letter after the number. It exited 0, and there were 2,400 patients.

**Cause.** [The fix that lets check letters load](one-system-ids-still-refused.md) took a letter for one in a digit's place if the dataset had any number of that whole width. A counter has every width.

**Fix.** A letter that follows a number as wide as one of the dataset's plain numbers is an added letter.

**Cost.** IDs of two lengths whose check letter has no mark before it, such as `12345678K` beside `12345675`, now need `--exact-ids`. Nothing tells them from this case.

**Test.** `TestALetterAfterANumberTakesNoDigitsPlace`.
