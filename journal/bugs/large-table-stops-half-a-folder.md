# A large table stopped after the others were committed

**Found by** a tester of folder loads, in 0.6.0.

**How it showed.** A folder replaced its table of patients, and then stopped at a table of 250,000 rows, one of whose keys was stored on an earlier day. Running it again could not finish it.

**Cause.** A large table on new days was not tried first, on the ground that it could stop only for what it loses. But keys are searched for on all days.

**Fix.** Every table is tried before the first is committed.

**Cost.** The nodes apply a large table twice, once for the trial and once for the commit. A first load of `ration synth omop --patients 100000 --rows 5000000` into one node took 13.8 to 15.0 s of its processor time,
where 0.6.0 took 9.6 to 10.6 s. On a busy machine it took 11.4 to 12.1 s in all, against 9.2 to 10.7 s. Each ran three times, in turn. [Most of that was won back](../cheap-dry-runs.md).

**Test.** `TestALargeTableIsTriedBeforeAnyCommit`.
