# A load that an update overtook wiped a column, or was later doubled

**Found by** a tester of loads.

**How it showed.** A load read a slow pipe. Meanwhile a steward added a column and filled it, and the slow load then emptied it again. After an update of a `map`, a slow append was stored in the old way, and the same file sent again counted twice.

**Cause.** The rows were coded under the old revision, but the guards and the catalog took them for rows of the commit's.

**Fix.** The nodes refuse such a commit as `schema_changed`, if the update could make other rows of the same file. The command then reads its file again. A new lookup, a new table or a further value of a column with no `other` stops nothing, unless the load has `--allow-bad-values`, which a tester of the fix tried.

**Cost.** The upload is repeated. A pipe can't be read again, so its load stops, as does any such load during the upgrade.

**Test.** `TestAFileIsReadAgainIfAnUpdateOvertakesItsLoad`.
