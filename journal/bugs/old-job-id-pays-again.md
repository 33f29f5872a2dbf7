# An ID from before the upgrade paid again while a shard was down

**Found by** a trial of the operator's tools. A job was answered under 0.2.0. After the upgrade its home, which was also its analyst's index, went down, and another request under that ID was charged by the other shard.

**Cause.** A home told the other shards only of the IDs that it logged under 0.3.0.

**Fix.** Its leader also reads the older records from the store, a thousand at a time, tells each shard of them, and logs how far it has got. Jobs that wait or are unfinished at the upgrade join the new arrivals.
A log of format 2 that is replayed now leaves its records in the store, as 0.2.0 did, so every replica has them in one place.

**Not built.** Adding all old IDs to the arrivals in one entry is shorter, but would hold a year's history in memory. Adding them page by page in `apply` would make the arrivals depend on what is in the store, where
unfinished jobs come and go with each replica's checkpoints.

**Cost.** The header and the command `Told` each have one more field. After the upgrade every shard stores every old ID, as it does the new ones, and an old ID is unguarded until then.

**Test.** `TestIDsOfAnEarlierFormatStayTakenWhileTheirHomeIsAway`.
