# A restore from the very file that was first loaded drops frequent patients

**Still open.** No fix was found that keeps the limit on a patient.

**Found by** a tester of the defaults.

**How it showed.** With no vault, every copy of the rows was lost. Forty patients had four days under a burst of three. Three of each were stored at first, and none after `--restore all` from the same file. The report counts those rows as dropped, and the bound on losses covers them.

**Cause.** The record of who was kept is lost with the rows. A patient whose lost days don't all fit [keeps none of them](restore-after-late-rows-passes-day-limit.md).

**Why no day is safe.** The file has a patient on the days 1 to 4. It may have late rows that the first load lacked. So the first load may have had any three of those days, and kept them all. Whichever day a restore keeps, one of these four histories has then shown the patient on four days, though every price assumes three. Nothing that survives is about one patient, so the histories can't be told apart.

| Option | Why not |
|---|---|
| Repeat the first choice if the new parcels have the hashes that the catalog has for the lost days' only load | The choice would be exact. But one patient's late row changes the hash, and so decides whether all other frequent patients get their days back. That patient's effect on an answer would have no bound. |
| The same, but stop if the hashes differ | A fresh export, which is the usual file, would always stop. The steward's next try then has that same effect. |
| Take the steward's word that the file has no other rows | One late row would pass a cap unseen. |
| Keep the record elsewhere too | That is the vault. The catalog is on every node and in audits, and could not forget an erased patient. |

**What helps.** A vault, which has the record.
