# A long `RANGE` frame was taken for an unbounded one

**Found by** a tester of 0.6.0's SQL.

**How it showed.** With a distance of 3 billion, values that lay 3.9 billion apart shared a frame.

**Cause.** Each end was cut to 2³¹ − 1, which means no end. That is right only for `ROWS`.

**Fix.** A `RANGE` keeps its distance. One of 2⁴⁰ or more, which the parser cuts, is refused.

**Test.** `TestALongRangeFrameKeepsItsDistance`.
