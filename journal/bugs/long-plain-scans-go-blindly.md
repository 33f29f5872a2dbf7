# Long plain scans went to any holder, and short ones to dispatchers

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| The logs of 200 machines | Plain scans began 2 to 4 ms after their charge, so no holder had been asked how busy it was. They met other scans, and cold columns. | A node took a scan for short if it lacked the bucket's manifest, as it does for most buckets of a large cluster. | Only a program's estimate needs the manifest. | `TestALongPlainScanIsDispatchedThoughItsNodeLacksTheManifests` |
| A test that failed in one run of three, before any release had [dispatchers](../dispatchers.md) | A program on the newest days made 24 calls in place of 4. | The large groups that copy those days were given dispatchers too. | They have none. | `TestTheNewestDaysOfALargeDatasetNeedAFewCalls` |
