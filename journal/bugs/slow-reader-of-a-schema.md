# A reply with a large schema was cut after two minutes

**Found by** a tester of [the fixes for the largest inputs](../largest-inputs.md). No release has it.

**How it showed.** With a schema of 17 MB and a link of 1 Mbit/s, every load failed with an unexpected end of file.

**Cause.** Such replies are now streamed, and a stream ends with its request's deadline for work.

**Fix.** Once the reply is decided, that deadline no longer applies, as for any other reply.

**Test.** `test/known/mended/slow-reader-of-a-schema-is-cut-short.py`. It takes five minutes, so it runs only with `-large`.
