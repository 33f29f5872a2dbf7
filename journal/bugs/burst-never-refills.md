# With `burst` equal to `days_per_year`, later years counted 0

**Found by** a trial of the clients, before 0.3.0 was released. Under `days_per_year: 1`, patients who came every second year counted
100, 0, 0 and 0.

**Cause.** The bucket refills by `days_per_year` less `burst` a year, which is then nothing.

**Fix.** Such a schema is refused. Another rate would change the bound on which every price rests.

**Test.** `TestALimitOnDaysMustEarnSomeBack`. **Cost.** The least `days_per_year` is 2.
