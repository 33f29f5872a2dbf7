# Leaving out holidays took the mark off a week that was cut short

Found by a trial of the fixes to queries. The range was ten days, and `WHERE` left out four of them by date.

**Cause.** [The fix for weeks of weekdays](partial-unmarked-in-idioms.md) took one excluded date to mean that its weekday is never wanted.

**Fix.** A weekday must be left out for three weeks or more. `TestPartialPeriodsAreMarked` shows it, and so does the trial's script on a cluster.

**Cost.** In a shorter range [a whole week of weekdays was marked](three-whole-weeks-marked.md), and the fix for that replaced this rule.
