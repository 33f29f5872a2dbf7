# One free quote kept a core for six seconds

**Found by** a trial of answers, clients and files, with a number of 50,000 digits as the subject of nested `CASE`s.

**Cause.** A simple `CASE` binds its subject again for each arm, and reading a number counted as one step whatever its length. So did an interval's text, and a short number such as `1e-320` that is [slow to read](tiny-floats-stall-others.md).

**Fix.** Both count their bytes, as a text constant does, and a number that is no short decimal counts 200 steps more.

**Cost.** A query has room for about 700 such numbers.

**Test.** `TestTooMuchWorkIsRefusedFromThePlan`.
