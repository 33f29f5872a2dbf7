# One node's slow or hung reads held up loads and their jobs

**Found by** testers of the store and of failing disks.

**How it showed.** With one node's reads hung, work on a new load took 20 seconds on other nodes too. With 3 seconds a read, that node's job after an erasure took two minutes. Many reads of 200 ms held up any cold job. A node that started with hung reads stayed down.

**Cause.** Only a scan's sections were taken from other keepers, and only if one was 250 ms late. A download waited for each source in turn. The check of formats read every manifest, with no limit.

**Fix.** Sections and whole files follow one rule, and after a read of over 25 ms the next is asked of another keeper at once. A scan on a slow disk leaves a load's work once a checkpoint has it. A download asks the next source after 2 seconds, and one more for each MiB. The check of the rows' formats gives up after 10 seconds.

**Cost.** More traffic between nodes whose disks are slow. It was not measured.

**What is left.** Reads of under 25 ms still add up. A node whose folder cannot even be listed does not start, as if its machine were down.

**Tests.** `TestOneNodesHungReadsHoldUpNoLoad`, `TestASlowDiskHoldsUpNoScanOfANewLoad`, `TestADiskThatIsNeverOverdueHoldsUpNoScan` and `TestTheCheckOfFormatsPassesRowsWhoseReadsHang`.

## Disks that take under 25 ms

**How it showed.** In the store's simulation, a first scan on a disk of 20 ms a read took 316 ms, and no read was slow enough to ask a peer. A lower fixed limit would have a cluster of spinning disks make every read twice.

**Fix.** After a read of over 4 ms the next is raced against another keeper, unless the node's own disk has won a race in the last 10 seconds. Beside disks like its own, the scan took as long as before. The status still calls such a node healthy, since it no longer holds jobs up.

**Test.** `TestADiskThatIsNeverSlowHoldsUpNoColdScan`. It was not timed on real disks.
