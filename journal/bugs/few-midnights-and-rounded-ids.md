# A few foreign midnights or rounded IDs loaded

**Found by** the testers of 0.3.0. Both were known issues of 0.4.0. They are narrowed, and stay open.

| It showed as | Cause | Now | Sound files that this stops |
|---|---|---|---|
| Three of Berlin's midnights on the day before | It took five. | Three do, if they are all of a column's times and at the same minute, and `rows_per_day` is 1. | 1 in 64 files of three appointments, with eight slots on the hour |
| Two IDs of 16 digits from a spreadsheet as new patients | It took odds of 1,000. | 100 do for that sign, since a spreadsheet spares no such number. | 1 in 100 files of two such IDs, or of one with 17 digits |
| Three to seven rounded IDs, late in a long file | The sample passed over them. | It takes each run of three that end in 00 or are multiples of 8. | None more than at a file's start |
| `1.2e+07` for up to 100 people, by `%g` | Its two lost digits gave odds of 100. | An ID with such an exponent stops a file that has no long ID in full. | R's, if that round ID is its only long one |

Those shares are calculated. A tester found two of them wrong at first. One visit's three results passed for three appointments, hence the condition on `rows_per_day`.
And the sample, which favours round IDs, refused up to 16 of 20 sound files with three rows for each patient, and 15 in 0.4.0. Now every ID is weighed for as long as any odds are over 1. That was not timed.

**What stays open.** One ID that ends in 0 is a tenth of all sound files of one row. One time on the hour is most files of one appointment. Each is the same bytes as the misread file, so stopping it refuses an ordinary file, and a flag in the script would then hide the large cases too.
The same holds for `1e+11` among IDs in full, which is how R writes a counter's first number. See [rounded IDs](../rounded-ids.md) and [midnights](../midnights.md).

**Tests.** `TestSoundIDsWithSeveralRowsEachAreNotCalledRounded`, `TestThreeForeignMidnightsStopALoad` and `TestAFewRoundedIDsStopALoad`.
