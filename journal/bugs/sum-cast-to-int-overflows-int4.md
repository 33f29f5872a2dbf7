# SUM(x)::int was sent as an int4 that did not fit

**Found by** a tester of this release's fixes.

**How it showed.** A total of 3 billion came in a column of type `int4`, which some drivers wrap around.

**Cause.** A column is described as `int8` if its bounds pass 32 bits, and a noisy total has no bounds.

**Fix.** The door checks each `int4` of an answer, and gives PostgreSQL's error 22003 with the job's ID, under which the whole value can be read free. Describing every such cast as `int8` was set aside: users of node-postgres write `COUNT(*)::int` because that driver gives an `int8` as text.

**Cost.** The job has paid by then, since only its answer can tell.

**Test.** `TestANoisyIntegerThatPasses32BitsIsAnError`.
