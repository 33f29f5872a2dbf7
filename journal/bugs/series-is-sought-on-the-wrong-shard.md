# A PostgreSQL query paid twice, since its series was misjudged across shards

**Found by** a tester of PostgreSQL's door, in two ways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With no fault, a result and its preview each paid, if `WHERE` ended on another shard than `ration.to`. Release 0.4.0 paid once. | Since a6b64089, a job was sought at the home of the range that was sent. Its home is that of the days that it reads. | It is sought there. If a lookup may have moved those days, or the query can't be planned, the other shards are asked too. | `TestASeriesIsFoundAtTheHomeOfTheDaysThatItReads` |
| An update of a lookup moved a query's home. One copy hung on a node that had missed the update, and another was sent elsewhere. Both paid, as in 0.4.0. | The first met a job on another home, took that for the older of the two, and went on to the next ID. | A conflict passes over an ID only if the node has confirmed that it planned under the newest meanings. Otherwise it tries the same ID again. | `TestACopyThatWasPlannedBeforeItsHomeMovedPaysNothingMore` |

The second rule is sound because two homes mean two meanings. If this try has the newest, the stored job has an earlier one.

**Cost.** Such a conflict costs one barrier of the catalog. Looking in the series of a query that reads an updated lookup waits for a silent shard, and then goes on without it.
