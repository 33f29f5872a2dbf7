# A hold stayed while most of its home's disks hung

**Found by** a tester of the core.

**How it showed.** With a vault, two of a home's three disks were frozen. A hold on a sound shard was still there after 78 seconds, and a job on that shard alone waited for its budget. That breaks promise 2.

**Cause.** Followers whose disks hang still answer heartbeats, so their leader stays, and told every inquiry "unknown". A holder turns to [the vault](../vetoes.md) only if its home is silent.

**Fix.** A leader whose oldest entry has been in flight for three seconds leaves such an inquiry unanswered. No step of the argument for vetoes rests on why a home is silent, and no message changes. The script's hold now ends after 14 seconds, with two disks frozen or three.

**Cost.** If a home's commits stall for 15 seconds, its jobs across shards can be vetoed, and take a second attempt.

**Tests.** `TestAHoldEndsWhileItsHomeRepliesButCannotCommit` in `internal/ledger/leader`, and `hold-outlasts-30-seconds-while-its-homes-disks-hang.py` in `test/known/mended`.
