# More spellings split a patient

**Found by** a trial of the clients, before 0.3.0 was released. `Patient/ab…` and `Patient/AB…`, `00000017` and `MRN00017`, and
`H1-00017` and `H1-17` each loaded as two patients.

**Cause.** Case was folded only if the whole ID had one case. IDs of one length agreed if one had no letter, a rule that was meant for
hexadecimal. Zeros were cut only from digits that end an ID.

**A first fix fell short.** It folded case word by word, and took padding anywhere in IDs of two lengths for two forms. The trial then
split `McCoy17` from `Mccoy17` and `00000017` from `E0000017`, and showed that `east-UUID` beside `north-UUID` was now refused.

**Fix.** Unless a dataset's IDs are exact, all case is folded. Two IDs of mixed case that meet in one file stop the load, as they may be in
base 62. Zeros are cut in every word that has one run of digits. Cutting every run's zeros was rejected, since it merges the hexadecimal
`0a01b` and `00a1b`. An ID without letters agrees with one that has some only if the dataset has true hexadecimal of that length.

**Tests.** `TestSpellingsOfOneIDAreOnePatient`, `TestDifferentIDsStayDifferent`, `TestIDsOfTwoFormsStopALoadOrTheNext` and
`TestIDsOfMixedCaseAreOnePatientUnlessAFileHasBoth`.

**Cost.** A file whose IDs are words of mixed case holds a table of its patients in memory. Folding
[merged some people](folded-ids-merge-people.md) at first.

Padding that is not cut, as in `H1P017`, makes IDs of two lengths two forms, unless they are long enough to hold a UUID.
