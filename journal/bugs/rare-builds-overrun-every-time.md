# A slow machine overran in every build, if its builds were rare

**Found by** the second reader of [the argument on overruns](../paying-for-overruns.md#a-second-reading).

**How it showed.** In the test's calendar, a machine that needs four allowances and builds once a month overran 122 times in ten years, where the argument says ten. Each overrun shows a build's time within a factor of two, unpaid. It was not seen on real processes.

**Cause.** A raised allowance was forgotten by the clock alone, and with it the longer life that relapses had earned.

**Fix.** Only a build that keeps to the usual allowance ends a raise.

**Cost.** Such a machine's builds keep their longer allowance, as those of one that builds daily do.

**Test.** `TestASlowMachineOverrunsAboutTenTimesInTenYears`, with builds 30 and 90 days apart.
