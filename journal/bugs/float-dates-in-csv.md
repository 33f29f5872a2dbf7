# Dates that had been 32-bit floats loaded on the wrong days from CSV

**Found by** a tester of files, as a lead. I had believed that such a file stops at its empty days. Only 1,200 of those stop a load.

**How it showed.** A data frame held 20261203 as a 32-bit float, and wrote `20261204.0`. With no flag and exit 0, a week's rows all landed on its even days, and a night's load of 3 December stored none of its 50 rows.
Only a range with the 1st or the 31st stopped, since those become no date.

**Cause.** The type was refused in Parquet. CSV has no types, and nothing looked at the values.

**Fix.** A column stops the load if all of its dates are bare numbers with an even day, and one of these holds:

| Sign | The sound file that it stops |
|---|---|
| Ten different days of the month | One in 1,024 of those that have just ten |
| Every second day four times in a row, in 20 rows or more | A schedule of alternate days that ignores weekends, within one month |
| No row is in the load's range, and some are on the day to which an end of it rounds | Another night's file, given for a day with no rows |

It goes by days of the month, so birthdays that are all on the 16th pass. `--allow-bad-values` lets any of them load.

**The first fix stopped a sound column of due dates on alternate days,** as a tester of that fix saw. Rounding moves both neighbours to a multiple of 4, so those days get three quarters of the rows, where a schedule gives them half.
A column other than an event's day now stops only if they have over five eighths. So a rounded one with few rows may load, as in release 0.6.0.

**Cost.** A column with an odd or a hyphenated date is not looked at again.

**What is left.** Up to a week of days that show none of the signs are byte for byte a small clinic's, which opened on Monday, Wednesday and Friday.

**Tests.** `TestCSVWhoseDatesWereFloatsOf32BitsStopsTheLoad`, `TestDueDatesOnAlternateDaysLoad` and `TestSoundFilesOfEvenDaysLoad`.
