# An ID without a digit was refused among numbers

**Found by** a run of the known cases, before 0.3.0 was released. An append for the patient `late` stopped in a dataset of numbers, which
0.2.0 had taken.

**Cause.** Any ID with letters was another form than one without, to keep `MRN17` from joining `17` as a second patient.

**Fix.** A word with no digit can't be a spelling of a number, so it is let in. The stop had also caught files in which some IDs are
`withheld`, so with words among numbers, the check for masked IDs stops at many lost rows and not only at most.

**Test.** `TestAWordIsNoSpellingOfANumber`.
