# After a fork healed, a job was given the answer of a lost load

**Found by** a trial of the operator's tools, after [the shards had learnt to leave a lost history](healed-fork-keeps-lost-cap.md). Both histories had loaded
one day under one version, and a count of 500 rows was reused as 100.

**Cause.** A question for reuse names its data by version alone.

**Fix.** A shard learns which versions both histories may have given out, and from then on asks of those under another name. Naming every question by its loads'
content would have ended the reuse of all answers from earlier releases.

That left the time until the shard has logged the fork, and the test failed once in it on a busy machine. So a release is also noted with the hash of its loads, at 9 bytes,
and is not reused for a job that names another under the same version.

**Test.** `TestNoAnswerOfALostLoadIsReusedForTheLoadWithItsVersion` and `TestAnAnswerIsNotReusedForAnotherLoadWithItsVersion`. A question on a surviving load of those versions is paid for once more.
