# A node stopped `checking` before it reported the damage that it had found

**Found by:** The whole test suite, under the race detector on an overloaded machine.

**How it showed:** `TestHarmedDiskIsRepaired` failed once: a node reported all well, and an answer of its was damaged.

**Cause:** The first check of the answers took over its three seconds, so rounds of repair began beside it, and the test did not wait for it. The
product had a smaller hole: the end of the check was shown at once, and what it had found only after the next round.

**Fix:** The check counts as ended after a round that began when it was over. The test waits for that, as an operator does.

**Test:** `TestHarmedDiskIsRepaired` in `internal/store/answerstore`, which shows it at once if the three seconds are set to none.
