# Free quotes ran a node out of memory

**Found by** a trial of limits and access, with 700 quotes of 64 KB at once.

**Cause.** A request counts for four times its body, and its syntax tree takes over 100 times. Every request was parsed, and then waited for a core with its tree. A planner that had paused was not counted either.

**Fix.** Planning first runs with nothing reserved. If it would have to wait for a core, it is dropped, waits for one of a few places, and starts again. A node has a place for each 512 MiB of
its memory, and at least four. Taking a place for every plan was set aside, since quick plans would wait behind slow ones. A finished plan now also counts its filters and terms.

**Test.** `TestFewLongPlansAreMadeAtOnceAndShortOnesNeverWait`. The case peaks at 334 MiB.

**Cost.** A long plan repeats up to 0.25 ms of work. One user makes at most four long plans at once on a node of 4 GiB.
