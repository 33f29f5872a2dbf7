# Leads about the store

| Lead | Verdict | From |
|---|---|---|
| One node's hung reads stall loads for 20 s, and a node that starts with them stays down. | [Fixed](bugs/slow-reads-hold-up-loads.md). The simulation showed the stall in the first job on a load, and not in the load's own commit. | The store's simulation, and a manifest that is a pipe |
| With its folder hung, a node gains ten threads a load. | [Mended before](bugs/hung-folder-gains-threads-with-each-load.md) | Its test was run. |
| A smaller holder may die of a huge top-k. | It took the work. [Fixed](bugs/small-node-takes-a-huge-result.md). | Two tests; no death was staged. |
| A partial result of 2²⁴ cells passes a message's limit, and an allocation of over 256 MiB panics. | [Refuted, and mended, before](leads-about-answers.md) | The second one's test was run. |
| Nodes run out of memory with 200 parts of a history at once. | **Not tried,** since it took billions of rows. A keeper still holds its patients' kept days in memory, as [the manual's sizes](../docs/sizing.md#a-nodes-disk-and-memory) allow for. | Reading |
| A paid job waits if no keeper has room to merge. | [Narrowed](bugs/paid-job-waits-for-room-to-merge.md) | The simulation |
| Nodes that wait for their disks stop merges. | [Mended before](bugs/nodes-that-wait-for-a-disk-stop-merges.md) | Its test was run. |
| A node that missed 1,280 loads keeps erased rows. | Mended before: `CommittedIDs` includes the forgotten loads, so their parcels go. | Reading |
| A wide job is charged and waits if no node reaches all of its rows. | Reproduced, and [fixed](bugs/no-node-reaches-all-buckets.md) | The simulation |
| With all patients in one bucket, rolled-back loads are not regained. | Reproduced on a patched build. The status reports the lost loads, and their days count as never loaded. That is [the known loss of loads in a rollback](../docs/no-vault.md#a-machine-is-rolled-back). It fits [the rule](regaining-loads.md#the-rule) that nothing is regained while the older files are whole, but I did not check that they were. | `TestARollbackOfTheCatalogLosesNoEarlierRow`, with each hash divided by 8 |
| A repeated scan is not charged. | [Fixed](bugs/repeated-scan-is-unpaid.md), but for upgrades and day blocks | Tests |
| Arrays of patients, and a segment's size, show unpaid. | [Narrowed](bugs/first-read-shows-sizes.md) | Tests |
| Some prices of time were measured too low. | Not measured again. [The manual](../docs/privacy.md#what-time-can-show) now has all of those figures. | Reading |
| A job's time shows what others have read, even with reuse off. The vault's listing and a draft's bounds follow the rows. | True, and **not mended.** The wait for cold work makes the first easier to see. The manual now says all three. | Reading, and `TestAColdScanTakesAsLongWhateverItsReadsTake` |
| The store's tests take 730 s, since scans wait for a tick. | Those ticks are virtual, and the tests take 15 to 35 s. The race detector's one thread took the rest, so four processes now share that. They took 182 s on four cores. | Timing each test |
| A node does not start while its folder `blocks` can't be listed. | True. [One fix failed](failed-fixes-of-the-vault.md). | The simulation |
| The shards' copies take the room that an erasure needs. | Reproduced. [One fix was undone](bugs/shards-copies-take-an-erasures-room.md) | The simulation |
| A giant answer with no copy keeps later ones out of the vault, while a node with too little memory leads its shard. | True, and [a known issue](bugs/giant-answer-blocks-the-vaults-queue.md) | Its test |
