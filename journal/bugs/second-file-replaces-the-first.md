# `ration erase` passed over all lists but the last

**Found by** a tester of clients and connectors.

**How it showed.** With `--patients` twice, the command said that the patients were erased, and never opened the first file.

**Cause.** A flag's last value wins.

**Fix.** Every flag that names one file refuses a second.

**Test.** `TestASecondFileIsNotTakenInPlaceOfTheFirst`.
