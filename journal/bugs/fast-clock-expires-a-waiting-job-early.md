# A clock that was fast for a moment expired a job early

**Found by** a tester of the core, who moved one node's date. A job with a day's patience expired after 15 seconds, though its token was valid.

**Cause.** A job's patience was cut, for good, to its token's end less the leader's date.

**Fix.** Once every node runs 0.5.0, patience is not cut. The leader's walk round its queue already cancels a job whose token has expired, by the date at that moment.

**Cost.** Such a job can stay listed for up to a minute longer in a very long queue. It could never be charged meanwhile.

**Test.** `TestAClockThatWasFastWhenAJobArrivedDoesNotShortenItsPatience`.
