# Timestamps that stand for dates

## The problem

Release 0.3.0 looked for midnights in three ways: by column, by each date as written of the day's column, and by each date of the others. It refused a clinic in New York that closes at 19:00, since
those times were all that the file had of the next date in UTC. It also moved Berlin's midnights back a day with exit 0, since they were written as 23:00Z.

## Options

| Option | Outcome |
|---|---|
| Ask for `--midnight` whenever a timestamp has an offset | Never wrong, but every sound feed would have to give `instant`, and nothing would then notice a change of export. |
| One more exception, for the last date of a second column | A closing time on each Friday still fails. |
| Group by the day in the schema's zone (chosen) | A closing time counts with the rest of its day: 5 of 105 rows. One check serves every column. |

A time counts as a foreign midnight if some zone has midnight then, on another date. Most whole hours are, so these need more rows: all of a column and at least 5, or at least 20 and a third of a column or half of a day.
Several of our own tests had used a constant 15:00Z for "a real time". That is Tokyo's midnight, and no rule can tell them apart, so they now use 15:10Z.
`--midnight` takes a zone, since a stop with no remedy would be of little use.

That rule stopped an afternoon clinic with appointments on the hour or half hour on 20 nights of 20, in each of three zones: two of its four hours passed for one zone's summer and winter.
Appointments fill their hours alike, so foreign midnights must now also be over five times as many as any other hour's times. Each zone's are counted by the minute, where India's had been pooled with Bangladesh's.

What passes unseen: fewer than five foreign midnights in a file, and midnights that are under a third of a day that also has real times. Three dates from Berlin are the same bytes as three visits at 23:00 UTC,
so any rule that stops the one stops the other.

**Checked** by a second reader. That is sound, but it is no proof that the wrong day can't be avoided: the first option above stops both files. It holds only given that sound files with offsets load without a flag,
as they have since 0.1.0. Stopping just those whose times are *all* some zone's midnight would stop most files of one appointment on the hour, and would still miss a date among real times.

## Zone rules

Go prefers the machine's zone files to the copy in `time/tzdata`, and has no way to ask for that copy. So `internal/schema/zones` embeds its own. It also lets the rules be newer than the compiler's,
whose 2025c lacks British Columbia's change of 2026. A release that updates the rules can still move a row that was loaded under outdated ones.
