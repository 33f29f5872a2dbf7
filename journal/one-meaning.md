# A job has one meaning, fixed once

## The problem

In 0.4.0 the same text can come to mean something else: an update replaces a lookup or adds a value, or a new table takes over a bare name. The door resolved a request
to check access and find its range, and the pipeline resolved it again to run it. The plan cache, the ledger's claims and PostgreSQL's series each had their own idea of "the same".
Testers made a retry pay twice, read a hidden dataset, and got answers from replaced lookups.

## The rules

1. **One resolution.** `pipeline.resolve` takes one view of the catalog, and gives the dataset, the range, the check of access and the plan. Doors check only fields.
2. **One number.** `View.Meanings` is the version of the last creation, update or deletion of a dataset. Views that agree on it read every text alike. It keys the plan cache.
3. **It binds at the shards.** Each shard logs it, and turns away a new job that was planned under an earlier one. The node catches up and plans again. An update waits for every shard.
   A job that the leader took before the update keeps its meaning, unless its days are loaded meanwhile too.
4. **A claim names a home.** The same request with another home is another job, so its ID is refused there. The node then finds the first job by its ID.
5. **A stored job is judged as it was meant.** Its record keeps its revision even if it was free. Access to its answer, and the range that a retry leaves open, are worked out under that revision.
6. **One fingerprint.** Reuse, a free answer for a waiting job and PostgreSQL's series all compare `resolved.fingerprint`, within one dataset.
7. **Earlier homes are ruled out.** A job that reads a lookup of an updated dataset first asks the other shards of its range for its ID, or all shards if it left its range open. If one is silent, or lacks the update,
   the node plans the request under each earlier revision. It waits for that shard only if that was ever the request's home. All of this ends once [the update is settled](intents.md).

## The argument

An ID pays once if its rival claims meet, which the index already ensures for different requests. Rule 4 only widens what counts as different. A job's text has its whole range,
so a retry whose range has moved conflicts already. In both cases nothing is logged for the retry, and `Find` asks the claim's home.

Claims cannot meet while the index and the first home are away, and rule 7 covers that. Let P be the request's home under an earlier meaning, and Q under a later one. Q gets the job only after P has said, in one reply,
that it has no such job or attempt and has logged the later meaning. From then on P turns the earlier one away.

A job that is sent after an update has succeeded reaches a home that has logged the update. A deposed leader can commit nothing. So it is decided under that revision or a later one.

`TestJobsKeepOneMeaningUnderUpdatesAndFaults` checks this through both doors, while nodes are paused and killed around each update.

A query of lookups alone, and the refusal of an unknown column, reach no home. So the node first makes sure that it has every confirmed update.

## Options that lost

| Option | Why not |
|---|---|
| Look an ID up before every job | A round trip to another shard for each job, and two copies could still race. |
| Make the home follow from the range as sent | It moves the homes of stored jobs, and a home must have one of the paid days. |
| Compare only the revision of the job's dataset | Another dataset's update can take over a name. |
| Put the revision in PostgreSQL's IDs | Every update, and the upgrade, would make each query pay again where reuse is off. |

## Costs and limits

- An update, and the creation of a dataset that shares a table's name, report `not_in_force` while a shard has no majority.
- A record of an uncharged job is about 18 bytes longer.
- Rules 3 to 5 start once every node runs 0.5.0. A free job of 0.4.0 is taken to have the revision that was the newest when it ended.
- If a try claimed its ID but was never logged, as when its leader died, and an update then moves its home, the retry [needs every shard](bugs/claim-without-a-job-bars-its-retry.md).
- Until then, a job that reads a lookup of an updated dataset costs each other shard of its range one read. That was not measured.
- Until the update is settled, a job whose home a lookup has moved gets 503 while an earlier home has no majority, even under a new ID. Past 64 updates of its lookups, any shard of its range counts as one.
- Rule 7 looks only at the job's own dataset. If another dataset takes over a table's name, and gives the same text other days, the two count as different requests under one ID.
