# A file of over 5 GiB could not reach S3

**Found by** reading, while the limit on copies between nodes was mended. It was never seen with a file of that size.

**Cause.** Each file was one request, and S3 refuses one of over 5 GiB. The checkpoint that made such a segment could then never end.

**Fix.** A file of over 1 GiB goes in parts. A crash leaves its parts in the bucket, unlisted, and they may hold rows that are later erased. So each upload first writes a draft with its ID. An erasure deletes drafts, which aborts their uploads.

**Test.** `TestALargeFileReachesS3InPartsAndLeavesNoneBehind`, on MinIO behind a proxy that refuses over 5 MiB.
