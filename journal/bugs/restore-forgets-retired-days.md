# A restore forgot who was kept on retired days

Found by a trial of `--restore prepare`. A year was loaded and read under 12 days a year, and its first 301 days were retired. Every file was then lost, and the other days were restored.
That gave two of 60 patients a 13th day in the year, and one more load gave some a 15th. Retiring days between a preparation and its restore left a dataset that took no load ever again.

**Cause.** A loss marked only the unretired days as lacking their record, so the retired ones counted against nobody. A retirement left such marks in place, though no load may name a retired day.

**Fix.** A retired day that lacks its record counts against everybody, as under `--restore some`. A retirement does that to its marked days. A loss marks the retired days too, and then repeats the retirement.

That is safe for the reason that `--restore some` is: the days that count include all that were kept. It follows only from the retirement's range and from which files were lost.

If only such a record was lost, no load could give it up, and the loads that needed it stopped. Any restore now does. The status still says healthy meanwhile.

**Tests.** `TestRetiredDaysStillCountAfterTheirRecordIsLost` and `TestAnyRestoreGivesUpTheLostRecordOfRetiredDays`.

| Set aside | Why |
|---|---|
| Let a preparation count the retired days from the steward's files | Days are retired so that their rows are kept nowhere. |
| Refuse a retirement during a restore | It mends only the second fault. |

**Cost.** After such a loss every patient starts the first unretired day with none in hand. Under 24 days a year and a burst of 3, the first 17 days stay empty if they were lost too.
Under 12 and 4, with 215 unretired days, 30 of 40 patients got their only visit back.

**A second reading** agrees with the argument, and found one gap in its code. A loss finds the retirement as the last load of the oldest day. But a reclaim checked its days only on arrival, so one that a retirement overtook could become that load.
It now checks them at each attempt: `TestAReclaimThatARetirementOvertakesIsRefused`.

## Why the cost stays

A tester showed it on real processes. After 30 days were retired, a restore kept 30 of 200 visits, though each patient had only one.

Take any one of those patients, and a second history in which they also used up their limit on the last retired days. Jobs may have read those days. Once the record is lost, neither the cluster nor the steward's file tells the two histories apart. So keeping that visit in the first passes the limit in the second. The earlier code did just that.

**Open.** `test/known/cases/restore-after-a-retirement-drops-rare-patients.py` shows it.
