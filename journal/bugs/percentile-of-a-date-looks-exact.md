# A percentile of a date or a text had no interval

**Found by** a tester of the clients.

**How it showed.** A median date that was months off was shown as a bare key, with no note.

**Cause.** Only numbers got intervals, and clients know a noisy column only by those.

**Fix.** From sampler 6 on, a noisy date and a percentile of a text have an interval whose ends are strings. The command, Python, R, PostgreSQL's door and the console show them.
A boolean, or a text that is computed from aggregates, still has none.

**Cost.** A client of 0.6.0 may fail to read such an answer.

**Test.** `TestAPercentileOfADateOrATextHasAnInterval`.
