# A rollback can lose a charge with no report

**Found by** [the simulation](../simulation.md) and the work on [proving a rollback](../proven-rollback.md).

**How it showed.** Both holders of a charge die straight after its reply, and one is rolled back. The other returns while the rolled-back one is down. In the end
the cluster was healthy, the job unknown, and the balance without its charge. A node that returned behind a trimmed log gave up all that the rollback had lost, as silently.

**Cause.** The returning node had not saved that its last entry was committed, and nobody told it of the rollback before it dropped that entry. A snapshot was compared with nothing.
And a node that was exposed told only its neighbours' replicas, for which that could be too late.

**Fix.** The node that exposes another has it reported to the stewards, unless that one changed nothing, or acted only on its peers' word after a boot. The report waits until the catalog has taken
its own lost changes back. And a replica that has heard a confession keeps its state if a snapshot comes in place of the next entry, so those charges are put back too.

**Cost.** A report may be needless, as the node cannot know whether anything was lost. A snapshot is sent twice if it overtakes the greeting of a voter that is up.

**Test.** `TestAMachineThatRanAfterARollbackIsReportedWhenItIsExposed` and `TestEntriesLostToARollbackAreKeptThoughTheLogWasTrimmed`. The simulation no longer keeps its logs from being trimmed during a fork.

**The last entries.** Since 0.5.0 an answer leaves only once [a later entry than its charge](answered-job-is-abandoned.md) is committed. That entry is proposed after the charge has committed, and every
replica saves the leader's commit index with it. So a majority of the home's disks show the charge as committed, and one of them puts it back and reports it, whatever became of the restored disk.
The script that showed this bug lost the charge in silence in 4 runs of 4 on 0.4.0, and in none of 8 since. It is now `TestAChargeThatARollbackLostIsPutBackThoughItsHoldersDiedAtTheReply`.

**Still open.** There is no report if the restored disk is never exposed, and the other holders lose their disks.
`test/known/cases/rollback-loss-unreported.py` shows that, and is expected to fail. Since 0.7.0 a holder that returns behind a trimmed log [finds the loss by the snapshot's terms](../terms-in-snapshots.md): `TestEntriesLostToARollbackAreKeptThoughTheRestoredDiskWasErasedToo`.

No fix is possible if every other holder of the charge is gone too: the nodes that are left are then as in the first run of [the proof](../rollback-or-reboot.md#beyond-the-wait-no-fix-is-possible), for ever. For the rest these were weighed, and not built:

| Way | Why not |
|---|---|
| Keep every entry that is overwritten | Without a second write, a leader's disk is the same whether its follower died before the entry, or acknowledged it and was rolled back. So ordinary crashes would charge unanswered jobs, and their retries again. |
| Let two peers compare the marks that they remember of a third | It finds a copy that is not recent, and needs each boot's first frame in the ancestries, on disk and on the wire. |
| Keep the state at every snapshot, and compare the charge logs | It would close the case of the trimmed log. Each ordinary catch-up would read the shard's whole history. |
