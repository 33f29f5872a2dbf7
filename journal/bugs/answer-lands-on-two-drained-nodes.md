# An answer could be confirmed on a removed node and one about to be removed

**Found by** reading, after a suspicion about writes that race a removal. It was shown only on the stores of a test.

**How it shows.** Two nodes are drained, and a writer reaches no active one. The first syncs the answer, and is removed. The writer stalls, the second is found empty, and then takes the answer too. The writer counts two copies, and the second removal takes the last.

**Cause.** A draining node took any write that needs two copies, on the grounds that the other copy outlasts it.

**Fix.** A write carries its writer's version of the catalog, and a draining node refuses one from before a removal. It checks that again after its sync. So it had all such writes before it heard of that removal, and its own removal waits for a handover that began later. The job stores its answer again.

**Limit.** A writer of 0.4.0 sends no version, and is served as before.

**Test.** `TestADrainedNodeTakesNoWriteWhoseOtherCopyMayHaveBeenRemoved`, with three replicas.
