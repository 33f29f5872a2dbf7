# The vault assumed things of its store that it never tested

**Found by** a tester of outside stores.

**How it showed.** 
- A bucket that lists in no order was healthy, and could not be restored from.
- A gateway's plain 404 made a refill call answers lost.
- A bucket with versioning kept a version for every job, until it took no more.

**Cause.** The replay needed chunks in order. The S3 library names every 404 `NoSuchKey`. Nothing looked at versions.

**Fix.** The replay sorts its listing. Only a 404 with S3's own body means that a file is missing. Attaching and rebuilding refuse a bucket whose writes get a version.

**Test.** `TestAListingIsSortedForAReplay`, `TestOnlyS3sOwnReplySaysThatAFileIsMissingOrChanged`, `TestABucketThatKeepsVersionsIsRefused`.
