# A folder's files were read in the first one's date format

Found by a trial of the fixes to loading. Only some had a header with the day's name in SQL, and a stay of 9 days read otherwise.

**Cause.** The fix for [that header](day-name-hides-header.md) chose the column for each file, and its format once.

**Fix.** A folder whose files differ in that header is refused. `TestAHeaderBeatsTheDaysName` shows it, and so does the trial's script on a cluster.

**Cost.** Such files are loaded apart.
