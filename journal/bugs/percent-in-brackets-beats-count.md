# `NEUT (%)` was loaded as the count

Found by a trial of the last mends, with `source: NEUT` and a file that has `NEUT (#)` and `NEUT (%)`. Counts of 500 had a mean of 30.

**Cause.** To let `HbA1c (%)` match `HbA1c` again, a `%` in brackets was taken for a unit. That left it the only header that fitted.

**Fix.** That exception is undone. `TestSignsTellHeadersApart` shows it, and so does the trial's script on a cluster.

**Cost.** A header such as `HbA1c (%)` must be renamed if the source lacks its sign.
