# Jobs copied an unmerged erasure's files into the heap

**Found by** a tester of the fixes to time. It was caused by [one of them](job-times-a-loads-work.md), and no release had it.

**How it showed.** While an outage of the vault kept an erasure unmerged, 13 jobs on different quarters added 173 MiB to a node with 210 MiB of segments.

**Cause.** A scan of up to four changed segments has them whole in memory. That bound was for each scan, and a node kept those of all scans.

**Fix.** It is now for all scans together. Beyond it the segments are written, and read like any others. Only a node that cannot write them builds more.

**Cost.** A short job can wait for a large load's segments to be written, as a long one does.

**Test.** `TestScansOfManyShortRangesKeepFewSegmentsInTheHeap`.
