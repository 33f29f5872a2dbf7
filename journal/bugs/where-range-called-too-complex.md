# A condition that only lacked a range was called too complex

Found by a trial of answers and loading, with `epiyear(d) * 100 + epiweek(d) BETWEEN 202440 AND 202520` and no `from` or `to`. The refusal said to band wide columns.

**Cause.** The search for the days covers three centuries, and ran out of the steps that all planning shares, whose refusal is about columns.

**Fix.** That search has a refusal of its own, which says to give the range. `TestAConditionTooSlowToSearchAsksForTheRange` shows it, and so does the trial's script on a cluster.

**Cost.** None. Such a condition still needs the range.
