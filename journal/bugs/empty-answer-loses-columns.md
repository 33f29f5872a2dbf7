# An answer with no rows lost its `_low` and `_high` columns

**Found by** a trial of the clients. When no group passed `HAVING`, the manual's own script raised `KeyError` after paying.

**Cause.** The clients told a noisy column by its rows' intervals, and the reply had nothing else that said so.

**Fix.** An answer with no rows lists them under `noisy`. The field is part of the signed answer, so both verifiers know it.

**Test.** `TestAnAnswerWithoutRowsKeepsItsColumnsAndItsReceipt`. **Left.** An empty answer that an earlier release stored keeps its bytes,
and so lacks the field, also when it is reused.
