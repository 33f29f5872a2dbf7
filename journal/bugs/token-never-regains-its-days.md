# A token could never send days of events again after a restore

**Found by** a tester of [the fix that stops it there](token-doubles-rows-after-a-restore.md). Release 0.4.0 took such a file.

**How it showed.** A steward replaced a source's days with no source. No command let its token load them again, so a feed that always sends its whole history needed a steward for good.

**Cause.** Only `--only-unnamed --allow-fewer` ends that stop, and tables of events refused the flag.

**Fix.** They take it with a file that has no rows. Afterwards those days have no row without a source, so none can count twice. The stop still follows from the list of loads alone.

| Option | Why not |
|---|---|
| Compare the token's rows with the stored ones, as 0.4.0 did | That [shows it their values](../rows-that-go.md#what-a-sources-token-is-compared-with). |
| Let the token replace the rows with no source | They may be other senders'. |
| Let the steward's file have rows, as for spans | A tester's file still had the source's rows, which then doubled. |

The token's stop at rows that emptied days crowd out now goes by whether its day was ever replaced, so giving the day back does not end that one.

**Cost.** A steward must act once, and jobs miss those rows until they are sent again.

**Tests.** `TestAStewardReturnsDaysOfEventsToAToken` and `TestATokenStopsAtDaysThatAStewardHasEmptied`.
