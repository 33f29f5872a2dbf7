# Nothing copied a held load's rows

**Found by** testers of the vault and of the operator's tools, on release 0.6.0.

**How it showed.** A source's load was held for a steward. After a vault was attached or rebuilt, the drill passed, but a restore lost the load's rows. Replacing three nodes lost them too, under a healthy status.

**Cause.** The list of live files left out held loads. Their parcels stayed only where they were first put, by a lease that was renewed for ever, and three cleaners each had an exception for them. The drill had a list of its own.

**Fix.** `namedFiles` in `segmentstore/livefiles.go` is the one list, and has the parcels of held loads. The exceptions are gone. The catalog reads those parcels from the stored request, so loads that 0.6.0 holds are covered too, with no new format.
The status and the drill name a held load whose rows are lost.

**Cost.** Each holder of a bucket keeps a held load's parcels, as it does a committed one's.

**Tests.** `TestAHeldLoadIsKeptLikeACommittedOne` and `TestAHeldLoadThatIsLostIsReportedUntilItIsDismissed` in `internal/store/segmentstore`. `TestEveryPlaceThatNamesFilesIsKnown` fails if a dataset gains another field with names of files.
