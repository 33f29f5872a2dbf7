# A retry after the upgrade gave a crafted job's noise away

**Found by** a trial of the upgrade. A job that used [the leak](sensitivity-too-low.md) under 0.2.0 was not yet stored when the nodes stopped. Its retry had the same noise on other totals.

**Cause.** The mended comparison was used for every sampler. That fix had noted the difference as a cost, and missed that the two answers give exact counts.

**Fix.** Such a charge ends as `abandoned`. The old bytes were not an option, since they leak and may never have been sent.

**Test.** `TestAChargeThatAnEarlierReleaseScannedOtherwiseGetsNoSecondAnswer`.

**Cost.** An unfinished charge with a comparison at the edge of 2⁵⁹ loses its answer, even where it did not leak.
