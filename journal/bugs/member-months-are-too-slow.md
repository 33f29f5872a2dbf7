# One year's member-months were refused as too slow

**Found by** a tester of cohorts.

**How it showed.** A span's own series of months got `query_too_slow`, though 0.4.0 answered it.

**Cause.** The estimate gave a table of spans as many rows as one of events: 36 million a year.

**Fix.** It gives spans a twelfth of that. This changes no price.

**Test.** `TestAYearsMemberMonthsAreNotTooSlow`.
