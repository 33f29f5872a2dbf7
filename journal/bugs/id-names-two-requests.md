# One ID could name two charged requests

**Found by** [the simulation](../simulation.md), and shown on real processes by a trial's checker of histories. The second and third rows were found by reading.

**Cause.** Only the analyst's index and the job's home knew an ID. A job may depend on no shard but its own, so without the index its home merely looked at the shards in reach.

| How it showed | Fix | Test |
|---|---|---|
| An ID was answered in a healthy cluster. Then its index and its home went away, and it paid again on another shard. | A home tells every shard of each ID that it logs, from a durable list with a place for each shard. No job waits for that. | `TestAnIDStaysTakenWhileItsIndexAndItsHomeAreAway`, `TestAHomeKeepsIDsOnlyUntilEveryShardHasThem` |
| With the index away, two requests at once each found nothing. | The job claims its ID in the log of every shard in reach, one of them first, so that one request wins. A home's entry checks its own shard's claims. | `TestOfTwoRequestsThatRaceForAnIDOneRuns` |
| The index was back, and said yes before it had caught up. | A job also claims its ID on each shard that may have jobs which the index lacks. A home assumes that of every shard that it has been apart from, until that one says otherwise. | `TestAnIDStaysTakenUntilItsIndexHasCaughtUp` |
| A request that lost its ID to another, beside a `DELETE`, got 410 in place of 409. By reading, the other's home was away, or the request was refused before its submission. | Every path looks the ID up, and a claim at the index or the home is enough. | `TestACancelThatCameTooLateLeavesTheIDToItsJob` |

**Open.** [No protocol](../one-id-two-sides.md) can give 409 between two sides that hear nothing of each other for five minutes, and Ration does not wait out a shorter cut either. `test/known/cases/id-names-two-requests.py` shows that, and is expected to fail.

**Cost.** Nothing with one shard. With more:
- Every shard stores every ID, at about 40 bytes beside its text, and logs an entry for each message of them, up to 200 a second. While a shard is away, each home keeps what it has missed.
- The first jobs of a new leader, and those just after a shard was out of its reach, claim their IDs on shards that they do not need. If one of those has just fallen silent, they wait up to 3 seconds.
- While an index is away, its analysts' jobs take two more rounds, and log an entry on every shard.
- Two requests under one ID can [both get 409](two-requests-both-get-409.md), and neither run, if faults cut their claims short or their homes reach different shards. Nothing is charged.

**Set aside.** Having each job wait for every shard's claim is less code. But each job would then wait out every election and every slow shard.
