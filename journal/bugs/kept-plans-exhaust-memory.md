# The cache of plans counted a plan of 5 MB as under 32 KiB

**Found by** a trial of the engine's fixes. 1,476 free quotes took a node past 4 GiB, for good.

**Cause.** A scan's key pointed into a larger value, which kept a table of up to 5,000 values alive. A term for each had kept such plans out of the cache, until
[narrowing](where-does-not-narrow.md) took most of the terms away. So that fix caused this.

**Fix.** The key is copied. So is a key's text, which could keep a far longer one alive. A plan also counts two bytes for each step of its planning, so that none that took long is cached.

**Test.** `TestAPlanKeepsNoMoreMemoryThanItSays` measures the heap that plans keep.

**Cost.** A query that takes over about 15,000 steps is planned each time.
