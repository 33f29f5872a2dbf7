# A kernel used an instruction that nothing tested for

**Found by** reading. It was never seen, since every known processor with the other features has this one too. A virtual machine may mask it.

**Cause.** `planes` uses `VPMOVD2M`, of AVX512DQ, and chose its widest kernels without testing for that.

**Fix.** It tests for it. There is no test, since no such processor was at hand.
