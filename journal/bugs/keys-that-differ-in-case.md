# A correction replaced a row whose key differed only in case

**Open.**

**Found by** a tester of the clients, as a lead.

**How it showed.** A patient had the visit `0015g00000AbcDe`. A `--correct` with their further visit `0015g00000AbcDE` replaced it, and reported one changed row.

**Cause.** An `id` is folded as patients' IDs are, since two exports may spell a UUID or a prefix in either case.

**Why it stays.** The same two loads come from a sender that corrects its one visit through another exporter. Keeping both would count that twice. And a stored key is a hash of the folded text, so no later load can tell how it was spelled.

It needs one patient, and two files. Random keys hardly ever differ only in case. A counter in base 62 does so every 26 numbers, so any file with that many stops at two rows with one key, and so does a twin under another patient.
Stopping every first load whose keys mix cases would refuse the random ones too.

The same tester's other lead is no fault. A merge can drop an open span and keep two ended ones, under `rows_per_year: 2`. [The limit forces a drop](../one-history.md#what-a-merge-must-still-drop), the kept ID's rows have their places, and the merge and its dry run count it.
The sender's next whole table stops if that is over 2% of it, and the `--max-loss` that the message names loads it.

**Test.** `test/known/cases/keys-that-differ-in-case-are-one.py`.
