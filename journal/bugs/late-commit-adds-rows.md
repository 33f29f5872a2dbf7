# A delayed commit brought deleted rows back, and one that a retirement overtook never ended

**Found by** the tester who checked a record of clients' requests, and a tester of the store.

**How it showed.** An append's commit arrived after its rows had been loaded again and 40 of them deleted, and the 40 counted again. A source's delayed load of a new day was added to a steward's later replacement of that day.
A load whose days were retired during its upload ended with an unknown outcome, and its copy of the retired rows stayed for hours.

**Cause.** The check asked only whether a load removes newer rows, and only on days that its own source had loaded. The refusal of retired days had a code that is not final.

**Fix.** A load is also refused if, since it began, a load that may remove rows has covered its source's days, or one has replaced all sources there. A retirement gives the same final refusal, so the command deletes its uploads.

**Cost.** An append that runs beside a correction of the same source and days uploads again.

**Tests.** `TestALateCommitAddsNoRowWhereALaterLoadRemovedSome` and `TestALoadThatARetirementOvertakesIsRefusedForGood`.
