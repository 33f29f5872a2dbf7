# A file that was sent again wiped a column, or doubled rows

**Found by** testers of the store, of an exchange's daily use, and of upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| An older export wiped the values of a column that an update had added. | Any change of values passed for a correction. | The command says which columns its file lacks, and the load stops if stored values would go in one. |
| Corrections whose keys a spreadsheet had rounded were stored beside their rows. | Only patients' IDs were checked for rounding. | Every column of IDs is, apart from the sign that all end in 0, since visits are often numbered in tens. |
| After an upgrade from 0.3.0, an overlapping append doubled the stays with the date 9999-12-31. | That release clamped such a stay, and later ones store NULL. | On days that it loaded, rows that differ only in a derived column stop an append. |

**Cost.** Sound keys of over 15 digits that end in zeros need `--trust-ids`.

**Tests.** `TestAFileThatLacksAnAddedColumnWipesNoValue`, `TestRoundedKeysStopALoadAndKeysInTensDoNot` and `TestDerivedColumnsAreReadOtherwiseThanBeforeLossesWereMeasured`.
