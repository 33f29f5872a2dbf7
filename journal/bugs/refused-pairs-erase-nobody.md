# A refused file of pairs also erased nobody

This was a known limit. `ration patient merge --erase` is one request, so one bad pair left that night's opt-outs in the dataset.

**Fix.** If the pairs can't be read or merged, the client sends the list of patients alone, and then fails with the merge's error.
A later merge still erases both IDs of such a person. `TestPatientsAreErasedThoughTheirNightsPairsAreRefused` shows it.

**Cost.** None. A request over HTTP stays all or nothing.
