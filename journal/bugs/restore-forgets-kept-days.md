# A restore forgot the patients whom its file lacked

Found by work on [the last fix to restores](restore-after-late-rows-passes-day-limit.md). Three lost days were loaded again with other patients, with exit 0.
The first hundred were then kept on three more, under a burst of 3.

**Cause.** The record of who was kept is lost with the day, and the loader took any file as complete evidence of it.

**Fix.** The load stops until the steward says which it is. With `--restore some` each lost day counts against every patient, which keeps the limit whatever the file holds.
`--restore all` is the earlier rule, on the steward's word.

**Test.** `TestALostDayCountsAgainstEverybodyUnlessTheFileHasAllItsRows`. On a running node, the hundred were kept on 600 days before, and on 300 with `some`.

**Why a word is needed.** Once the record is gone, nothing that can be read tells a patient who was kept on the lost days from one who was not. So a rule that trusts no file must treat everybody
as kept. A stripe is lost in runs of 28 days, which is more than any burst, so that rule alone would restore no row at all.

| Set aside | Why |
|---|---|
| Take a file whose blocks have the catalog's digests | After late rows or a reload no file matches. |
| Keep each day's count, or a sample of its patients, in the catalog | Neither shows that one patient is missing. |

**Cost.** A restore needs a flag. `some` can empty the lost days, and drops new rows beside them: for 17 days at 24 a year. A false `all` still passes the limit.
The hash 0 in a block's list of doubted patients stands for everybody, so no format changes. A load takes time for each patient and each day that was restored with `some`.
