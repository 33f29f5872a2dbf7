# Eight undeclared codes hid every later note

Found by a trial of answers and loading. After a pasted list of codes, `sex = 'f'` gave a paid 0 with no note about it.

**Cause.** An answer had at most eight notes, and the rest were dropped without a word.

**Fix.** The limit is for each column, and a ninth note says that there are more. Notes on cut periods are always given. `TestALongListHidesNoOtherNote` shows it, and so does the trial's script on a cluster.

**Cost.** A query with over eight notes is [a revised plan](../revised-plans.md), so it pays once more after the upgrade.
