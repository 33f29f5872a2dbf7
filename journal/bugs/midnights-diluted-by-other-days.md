# Real times on other days hid a day of midnights

Found by a trial of loading. In a whole-history export whose loaded days had only dates, each visit fell a day early, and `--midnight date` was refused.

**Cause.** Midnights were weighed against the whole file.

**Fix.** Only the loaded dates count, and each with 5 midnights or more is also judged alone. `TestRealTimesOfOtherDaysHideNoMidnights` shows it.

**Cost.** A date whose real times are mostly midnight UTC needs `--midnight instant`. Fewer than 5 on a date are still weighed against all loaded rows. Other columns [came later](second-dates-midnights-diluted.md).
