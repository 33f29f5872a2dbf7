# A hung write of rows left a paid job without its answer

**Found by** a tester of failing disks.

**How it shows.** Writes to one node's disk of rows hung. Its job on a new load got 503 through every node.

**Cause.** A scan fetches the files that it lacks and writes them to the disk, with no limit on that wait. Other scans' progress kept the job's lease.

**Fix.** A write that a scan may wait for is given up after 30 seconds, and one more for each MiB. The buckets then go to another node. Further such writes fail at once until the hung one ends, and the status calls the node slow.

The write may outlast its task and yet name its file, so the node confirms no erasure meanwhile. The writes come before any row is scanned, so no scan shows its time twice.

**Cost.** A merge or a trial on a disk that stalls for so long fails, and is tried again.

**Test.** `TestAScanOfANewLoadPassesItsOwnNodesHungWrites`
