# A float of 17 digits was read as its neighbour

**Found by** a tester of SQL.

**How it showed.** `temp >= 37.300000000000004::float` counted the rows with 37.3.

**Cause.** The literal is kept as a fraction. Its numerator was rounded to a float, and then the quotient.

**Fix.** Under sampler 4 such a literal is marked, and rounded once when it becomes a float. One that first passes through `CASE`, `VALUES` or a sum is **still** rounded twice. Mending the conversion itself would change the bytes of older samplers.

**Test.** `TestAFloatOf17DigitsIsRoundedOnce`.
