# A token can never send days of events again after a restore

This is fixed, after one fix that was undone.

**Found by** a tester of [the fix that stops it there](token-doubles-rows-after-a-restore.md). Release 0.4.0 took such a file.

**How it shows.** A steward replaces a source's days with no source. No command lets its token load them again, so a feed that always sends its whole history needs a steward for good. No row is lost or doubled.

**Cause.** The rows no longer say whose they were.

| Option | Why not |
|---|---|
| Compare the token's rows with the stored ones, as 0.4.0 did | That [shows it their values](../rows-that-go.md#what-a-sources-token-is-compared-with). |
| Let the token replace the rows with no source | They may be other senders'. |
| Skip those days in its file | Its corrections would be lost, with exit 0. |
| Let a steward's `--only-unnamed --allow-fewer` end the stop, as for spans | A tester's file still had the source's rows, which then doubled. |
| The same, with a file that must have no rows | See below. |

**The attempt.** The last option was built. It removed all rows with no source from those days, and each source was to send its own again. One source that sent one file got back just its 99,896 rows. A tester then found two faults:

- The step also removed a second source's rows, and its days still counted as loaded. An answer had 30 rows of 60, with no note.
- A token that sent a file for each day was stopped on quiet days, since the emptied days looked like misdated ones. So its rows stayed missing. Without that stop, rows that really were misdated would crowd out their corrections.

Both come from removing rows before their successors are there, and are worse than a refusal. A sound fix would let a steward's load give stored rows back to their source in one step. That needs a new rule for applying loads.

**Fix.** A token [no longer hears of a stop](../what-a-token-is-told.md), so its rows can be compared with the stored ones after all. The catalog counts how many rows a load with no source took from each of the source's days. A file that repeats that many passes, also beside other senders' rows, and one that lacks some is held. A source still can't correct those rows by itself.

That also replaced the steward's word in `--only-unnamed --allow-fewer`, after which a token's rows doubled if the steward's file still had them.

**Tests.** `TestATokenSendsItsDaysAgainAfterARestore` and `TestATokenDoublesNoRowThatHasLostItsSource`.
