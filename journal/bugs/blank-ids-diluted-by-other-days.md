# A day whose IDs were all blank loaded as empty

Found by a trial of loads. A nightly load took one day from a year's export, lost all 200 of its rows, and exited 0.

**Cause.** IDs are read only on the days being loaded, but the blank ones were compared with the whole file.

**Fix.** They are compared with the rows of those days, and each such message gives the number that it compared with. `TestRowsOfOtherDaysHideNoBlankIDs` shows it.
