# Real times hid the midnights of a second date

Found by a trial of answers and loading. Discharges were midnights UTC on 8 of 20 dates, and in New York 160 of 400 stays were stored a day short, with exit 0.

**Cause.** Only the day's column was [judged date by date](midnights-diluted-by-other-days.md).

**Fix.** In any other, 5 or more midnights that are most of their date stop the load too. What the flags do is unchanged. `TestRealTimesHideNoMidnightsOfASecondDate` shows it, and so does the trial's script on a cluster.

**Cost.** One lookup for each such timestamp. A column that mixes the two must be exported with plain dates, and real times that crowd at midnight UTC need `--midnight instant`.
