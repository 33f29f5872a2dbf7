# The Python verifier crawled once a reused charge was 15 rotations old

**Found by** a trial of the operator's tools: 100 reuses took 73 s. Every removal of a node rotates the key.

**Cause.** It tried each key since the charge, in order, and keeps tables for 16. That cycle missed the cache every time.

**Fix.** After the key of the charge it tries those that signed last. The same case takes 3.5 s. Keeping every table would take 2 MB a key in each of nine processes.

**Test.** `test_reuses_of_an_old_charge_do_not_try_every_key_since`.
