# A stall stopped the search for damage fifteen times as long

**Found by** `TestHarmedDiskIsRepaired`, which timed out once on a busy machine. The node had all its answers, so it can only have been still `checking`, or just done. Release 0.4.0 has the bug.

**How it showed.** With a stall of a minute in one read, a scrub of a few thousand answers took 16 minutes. A paused process does the same. Damage goes unrepaired meanwhile, and an operator waits to replace the next disk.

**Cause.** After each step a scrub rests for a multiple of that step's time, with no bound. The scrub of the ledger's files did so too.

**Fix.** Both rest through `stall.Rest`, which stops at two seconds.

**Cost.** On a disk that needs over 130 ms for 2,048 answers, a scrub takes more than a sixteenth of its time. That was not measured.

**Test.** `TestAScrubGoesOnSoonAfterAStall`.
