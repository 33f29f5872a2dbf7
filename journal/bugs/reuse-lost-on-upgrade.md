# After an upgrade the same question was paid for again

**Found by:** a trial of the core.

**How it showed:** A count at `error` 100 that 0.2.0 had answered was charged again, for noise of the same scale.

**Cause:** A source had to have cost as much as the new job, and the price for time had made the same noise 1% dearer.

**Fix:** Where both noises are known, they alone are compared.

**Test:** `TestTheSameNoiseIsReusedThoughItsPriceHasRisen`.
