# A drafted OMOP schema refused its own folder

**Found by** a tester of the clients. It came with [the stop at shared IDs](ids-that-are-shared-or-empty.md), so no release has it.

**How it showed.** A fifth of the conditions had the visit 0, for "no visit". The load stopped, since many rows had another patient's ID.

**Cause.** The plain draft takes the samples that a load takes. The draft for OMOP read no ID but a table's key.

**Fix.** It samples every ID. If five patients have 0 or −1, it lists that in `missing`, so those rows join no visit. If many other values are shared, as when each patient's visits are numbered from 1, it writes `shared: true` in every table.

**The first fix dropped each patient's first visit,** as a tester of that fix found, if visits are numbered from 0 within a patient: 600 of 900 conditions found theirs. It looked at each column alone.
Now a value that five patients' visits have is an ID in every table. With no table of visits, 0 is one if the other values are shared.

**Cost.** The draft reads up to two more columns of a table.

**Tests.** `TestAnOMOPDraftLoadsItsOwnVisitIDs` and `TestAnOMOPDraftKeepsAVisitIDThatTheVisitsHave`.
