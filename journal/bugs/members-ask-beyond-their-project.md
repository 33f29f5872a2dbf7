# The test of all features had members ask beyond their project's days

**Found by:** a run of the whole CI on a busy machine. The bug was the test's, and Ration was right.

**How it showed:** `test/together` broke `wrong_refusal` 66 times. Members of the project that never closes got `not_in_project`. A restore was under way, and was our first guess, but had no part.

**Cause.** The study loads five earlier days at every third step, for as long as a round lasts, and members asked for all loaded days. The projects may read 2025 and 2026. The 31st such load passes 1 January 2025, and each later request was rightly refused.
That takes 190 seconds of traffic at the least, and took 510 here. How long a round lasts follows from its waits for health, and so from chance and from the machine's load.

**Fix.** Members ask for the loaded days that their project may read. No rule of the checker changed.

**A second chance of failure,** found by reading: the checker demands that some job paid a wide charge, but each such job had a patience of two seconds. The round of power cuts has about ten seconds of traffic, and on busy cores it had five such answers.
The study now begins with one count of patients that may wait five minutes, before any fault. Its refusal breaks `wrong_refusal`, and its charge must outlast every fault.

**Test:** `TestAllFeaturesTogetherKeepThePromisesUnderFaults`.
