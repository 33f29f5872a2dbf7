# An answered job could lose its answer

**Found by** a tester of the defaults, in two ways. With no vault, the power failed just after some answers. Then either the disks of rows were lost, or a rollback of the catalog gave the loads new versions.
The jobs' retries got 410 or no answer, and their charges stayed.

**Cause.** A node replied first and stored the answer afterwards. Until then a retry could only compute it again, from rows that might go.

**Fix.** Unless a vault has all rows, an answer is released only once it is stored and its home has logged its hash. Storing alone would not do, since an answer is found by that hash.
With a vault, pinned rows and the catalog's history outlast every disk, so the answer still leaves at once. The home's reply is new, so this starts once every node is upgraded.

**Cost.** With no vault, each paid job waits for one more sync and one more commit, as in [the first trial of storing first](../charge-first.md#release-at-once-or-store-first).
On three local nodes of a busy machine, in three alternate runs against 0.4.0, a lone count's median rose from 2.8–4.0 ms to 5.7–6.5 ms. With eight at once it rose from 7.2–9.5 ms to 11.7–16.5 ms.
While too few nodes can store an answer, or its home has no majority, a paid job stays `finishing`.

**Tests.** `TestWithNoVaultAnAnswerLeavesOnlyOnceItsHomeKnowsWhereItIs`.
