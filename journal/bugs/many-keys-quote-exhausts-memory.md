# Free quotes with 256 keys ran a node out of memory

**Found by** a trial of answers, clients and files. Each quote allocated up to 2 GB before it was refused.

**Cause.** The planner made room for every key's value in every group before it spent a step on any. Keys that are constant over the range cost next to nothing to tabulate.

**Fix.** It makes room for no more values than it has steps left. The other lists that planning sizes beforehand are bounded by what it has already paid for.

**Test.** `TestARefusalOfManyKeysAllocatesLittle`.
