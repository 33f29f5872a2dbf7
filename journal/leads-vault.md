# More leads about the vault and the status

These follow [the first ones](leads-about-the-vault.md).

| Lead | Verdict, and what was run or read |
|---|---|
| `cluster remove` and `status --wait` never end under steady loads. | [Fixed](bugs/waits-starve-under-steady-loads.md). On four nodes, with one feed of 70-day loads, each failed after 80 s. They then took 30 s and under 1 s, in one run. |
| A node that has yet to find a loss calls the cluster healthy. | [Fixed](bugs/healthy-before-a-loss-is-found.md) for charged jobs. A file that vanishes is still unknown until the node next looks at it. |
| A returning node interrupts a restore. | [Fixed](bugs/interrupted-restore-waits.md) |
| Tests of restores wait until the vault has everything. | Those with no allowance no longer do, and pass. Two with an allowance still do, since its outages may rightly forget jobs. |
| A slow leader may lead again after another node's stall. | Left, by reading. Any node may win an election. |
| A job on loads that a rollback lost is stranded, though the rows are regained. | Not for an answered job, since answers are stored first. That job is back in `TestARollbackOfTheCatalogLosesNoEarlierRow`, and its retry gets the same bytes. One that is unanswered at the rollback was stranded, and that is [fixed](bugs/job-on-regained-loads-is-stranded.md). |
| Confirmed loads are not regained if the older files are whole. | True, and a known issue with its own test. [One fix was tried](failed-fixes-of-the-vault.md#regaining-loads-whose-older-files-are-whole). |
| A snapshot from before the vault loses a reclaim, and after any change the running nodes refuse the restore. | [The earlier trials](regaining-loads.md#a-reclaim-needs-a-vault) stand. The manual's steps were run once more on three nodes, with a lost load and no reclaim. They brought back every row, and health. There is still no test of it. |
| Replacing a zone puts majorities in one zone. | The placement is sound: see `TestReplacingADeadZoneSpreadsEveryGroupAgain`. The way there was not, and is [fixed](bugs/replacement-gives-one-zone-a-majority.md). |
| `cluster add` copies a removed node's `vault.yaml`. | [Fixed](bugs/new-node-gets-a-removed-nodes-vault.md) |
| Old machines that are cut off from a restored cluster and its vault serve a stale policy. | True, on one node's old disks with the vault away. A token that was revoked after the restore read the dataset's description, and its job waited. It is [a known issue](bugs/old-machines-accept-a-revoked-token.md). |
| Jobs wait in an outage although an allowance covers them: on a shard that was just restored, or whose leader died before it shipped a higher ceiling. | Not reproduced on one node, whose vault was taken away as soon as the restore had returned. The leader's death was not run. A restore writes off only the ceilings that the vault has, so spending beyond them could sell a cap twice. |
| The status ends an outage before its jobs are shipped. | Mended earlier. `TestAfterRandomFaultsOfTheVaultHealthyMeansRestorable` passes. |
| With one replica, an answer lands on a node as it is removed. | Refuted for a running node, which refuses it: see `TestADrainedNodeNeverTakesAnAnswersOnlyCopy`. With several replicas and two drained nodes it was true, and is [fixed](bugs/answer-lands-on-two-drained-nodes.md). |
| With `disks: temporary`, answers on a bare mount point are hidden by the mount. | Reproduced, and [fixed](bugs/late-mount-hides-answers.md) for a running node |
| A second fault delays a paid job while another table's file is lost. | True, and [fixed](bugs/paid-job-waits-for-another-tables-file.md#after-a-second-fault) |
| An erasure's rewrite can fill the vault, and a migration the disks. | True for a vault with room for half its rows. The merge filled it and waited, and the status named only the merge. [That last is fixed](bugs/erasure-fills-the-vault.md). A job was still answered rightly. Once there was room, the cluster was healthy and a drill passed. The migration was not tried. |
| Some states end only by hand. | `fetching answers` without end showed once, after a running node's file with the only copies was deleted. That is [fixed](bugs/node-fetches-lost-answers-without-end.md). Of the others, only the interrupted restore was tried. |
| A vault in a folder may confirm a file whose new folder is not synced. | Reproduced under `durabletest`, and [fixed](bugs/folder-that-exists-counts-as-synced.md) |
| `ration status --config` fails beside paused peers, or peers of 0.4.0. | Refuted on five nodes. It answered at once beside four of 0.4.0, and in 2 s with one, two or four paused. Its own node must be upgraded. |
| One zone briefly has two of four votes in a replacement. | Reproduced, and [fixed](bugs/replacement-gives-one-zone-a-majority.md#the-leaders-own-replacement) |
