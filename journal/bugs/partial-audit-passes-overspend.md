# A partial export hid an overspend that the answers proved

**Found by** a trial of the operator's tools. A day's cap was sold twice across a restored snapshot, and its shard then lost its majority. Given a partial export and both signed answers, both verifiers said VERIFIED.

**Cause.** Answers whose home is absent were compared only with the shards that are shown. The absent days were set to their cap, whatever the evidence cost. Two answers for one job there passed too.

**Fix.** Those answers, and the jobs of an earlier export, count on the absent days, each seal once, and are held to the cap. One charge or one job still may have only one answer.

An absent home names none of its jobs, so a job that a shown shard has charged is told from the answers only by each day's sum. The spend is therefore the least that the evidence allows.

**Test.** `TestAnAbsentShardsDaysAreHeldToTheirCapByWhatWasReleased` and `TestAJobWithAnAbsentHomeHasOneAnswer`, on both verifiers.
