# An honest ledger failed its audit after an erasure and a free answer

**Found by** a tester of privacy.

**How it showed.** Given the analysts' answers and `ration audit receipts`, both verifiers said `two_answers`.

**Cause.** `Service.Receipt` signed a stored answer's hash without reading it. The analyst had been sent that answer with a note.

**Fix.** It takes the analyst's path whenever there is a note. Auditors already have such receipts from 0.6.0, so both verifiers accept a free job's receipt
that comes with no answer and names only the paid one, if its seal and request are those of the job's other receipts.
That hides no second draw of noise: the seal is still checked against its one charge and its one answer.

A second tester found that the first fix failed `ration audit receipts` once such an answer was lost. The auditor now gets that shorter receipt if no copy is in reach.

**Tests.** `passesAudit` in `test/jobs` now compares the two receipts of each job, and gives both to the verifiers. `TestAFreeJobsReceiptAloneMayNameJustThePaidAnswer`. `test/known/mended/lost-answer-stops-the-auditors-receipts.py`.
