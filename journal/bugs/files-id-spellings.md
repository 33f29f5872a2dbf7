# Two spellings of an ID were two patients

**Found by** a trial of files, on 0.2.0. `0000017` and `17`, or `Patient/X` and `urn:uuid:X`, counted twice, which breaks the bound on a
patient.

**Cause.** Only twins within one load were looked for.

**Fix.** Case and leading zeros are folded. The first load fixes the IDs' form, and another form stops a load. This came with [the rules for
files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or stops and names
its cause.

**Test.** `TestSpellingsOfOneIDAreOnePatient` and `TestIDsOfTwoFormsStopALoadOrTheNext`.
