# A draft protected the amount paid

Found by the last retester of loading. With `patient_uuid` and `amount_paid_by_patient` in the header, the draft named the second as the patient, so no limit on a patient would bind.

**Cause.** [A fix](draft-protects-visit-number.md) had narrowed the weak pattern. The true ID no longer matched, so there was no doubt to ask about.

**Fix.** The pattern is as wide as before, and the draft asks when several names match. So it never names a column that it did not name before.

**Test.** `TestADraftAsksWhereTheHeaderLeavesADoubt`, and the trial's script. **Cost.** It now also asks beside `PAT_ENC_CSN_ID,PAT_ID`.
