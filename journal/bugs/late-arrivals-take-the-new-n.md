# A shard that was away unlocked for old arrivals by the newest N

**Found by** a trial of the core. Under `dpf-n`, twenty jobs arrived at N = 1,000 while one of their shards was down, and the steward then set N = 20. That shard opened its day's whole cap, where 2% was due.

**Cause.** An arrival did not say how much it unlocks, and a shard that returns logs the newest settings first.

**Fix.** The home puts its N in the arrival. One that lacks it is applied as before.

**Test.** `TestAShardThatWasAwayUnlocksAsThePolicyWasAtTheArrival`.

**Cost.** A new field of two or three bytes in each arrival.
