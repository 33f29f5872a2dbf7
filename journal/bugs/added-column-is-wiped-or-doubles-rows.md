# An added column was still wiped, or doubled rows

**Found by** the author of the guard on added columns, and the last case by a tester of loads.

| How it showed | Cause | Fix |
|---|---|---|
| The command of 0.4.0 wiped the column if only some files of a folder lacked it. | It doesn't say which columns are lacking, and the nodes guessed that one with any value was not. | With no word from the loader, any added column may be lacking. |
| Any load wiped it during the upgrade. | Older nodes neither take that word nor count emptied values, so the guard was off. | Upgraded nodes guard as above. The command itself refuses a file that lacks such a column, on loaded days. |
| An overlapping append stored its rows twice, if the column was added before the table's first load. | A column counted as added only if the first load's schema lacked it. | So does any column that a file may lack. |

**Cost.** With the old command, or during the upgrade, a correction that empties one such value needs `--allow-fewer`. The old command on old nodes is release 0.4.0, and still wipes the column.

**Tests.** `TestAFileThatLacksAnAddedColumnWipesNoValue`, `TestALoadDuringAnUpgradeWipesNoAddedColumn` and `TestAColumnThatWasAddedBeforeTheFirstLoadDoublesNoRow`.
