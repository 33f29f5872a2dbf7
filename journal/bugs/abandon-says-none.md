# With a shard down, `ration abandon` said that no job was stranded

**Found by** reading the operator's tools for silences that are taken for a no.

**How it showed.** The command, its dry run and `GET /v1/stranded-jobs` gave an empty list, with exit 0 and 200.

**Cause.** The list was made from the shards that answered, as the status needs it.

**Fix.** They get 503 `no_majority` unless every shard that is not frozen has answered. The status still uses what it can get, since it names the silent shard itself.

**Cost.** No job can be abandoned while any shard is down.

**Test.** `TestAShardThatIsDownIsNotTakenToHaveNoStrandedJob`.
