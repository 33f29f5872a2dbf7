# Shared tables spent too much, too early, or not at all

**Found by** testers of the budget and of the defaults.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `changing-requests-drain-the-cap-past-limits` | Five analysts with limits of 2% had 75% of each day spent, where 5% is promised. | Stakes bounded one day's orders, and nothing counted what earlier orders had spent. | See below. | `TestChangingRequestsHaveADaySpendNoMoreThanTheirAnalystsJustify` |
| `first-source-wastes-the-shared-tables` | A day bought after the first of two sources, and the second's load ended the purchase. | Only sources that a steward expects were awaited. | A day also awaits each source that loaded one of the three days before, for half a day. Its arrival is not counted as a late load. | `TestADayAwaitsTheSourcesThatLoadedTheDaysBefore` |
| `declared-table-skips-days-loaded-later` | After `--days 1`, a load of a week bought one day. | The order was a window that followed the newest day. | It keeps its first day. | `TestDaysThatAreLoadedAfterADeclarationAllBuyIt` |
| `modest-job-is-refused-after-shared-tables` | First jobs of half a share were refused for good. | Shares divided the whole cap. | The balance and the quote divide what shared tables leave. | `TestSharesDivideWhatSharedTablesLeave` |

## The bound over a day's life

The ledger does not know whose requests led to a purchase, so the bound uses what a day has spent on demand's tables that are no longer ordered or have ended. Call that *earlier*.

- Each choice records its *warrants*: for each age, half the stakes of the analysts whose answered jobs reach it. Earlier spend plus all present orders stays within that.
  So a day's whole spend is at most the largest warrant that it ever had.
- Beside many other analysts the warrant is the whole cap. So each order also records the half stakes of its own analysts, and earlier spend plus that order stays within them.
  A few analysts with several orders at once can pass this second bound by one day's choice, and no further.

Both are fields of the settings that older nodes keep and ignore. A buyer of 0.4.0 goes on as before.

## An option that lost

Rule 2 could also admit only the smaller share. Then 3 of 9 jobs within a whole share waited in `TestSharedTablesAnswerMoreReportsAndAFloodCannotSteerThem`, on days that had room.
So it still admits a whole share while the day can pay. That lends others' shares, as a level does: see [jobs-that-fit-did-not-run.md](jobs-that-fit-did-not-run.md).

## Costs

On seed 501, at 1,500 jobs a day for 42 days, with all of this round's changes to the scheduler:

| Jobs answered | Before | After |
|---|---|---|
| `reporting` | 60.79% | 60.75% |
| `shifting` | 60.08% | 59.98% |
| `one-offs` | 60.21% | 59.66% |

- `one-offs` buys no shared table. It loses because rules 4 and 5 now apply to slices.
- A day whose warrant is used up buys nothing again after a load that nobody expected.
- Spend on a declared table that was dropped counts as earlier spend.
- When a source stops for good, three days buy 12 hours late.
- An order that 0.4.0 declared with `--days` has no first day, and stays a window until it is declared again.
