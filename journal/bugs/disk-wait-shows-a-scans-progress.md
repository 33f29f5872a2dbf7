# A wait for the disk showed how far a scan had got

**Found by** a reader of the privacy argument, and listed as a known issue of 0.4.0.

**How it showed.** On a node with no room for a column, a scan read it between its rows, and kept its core meanwhile. A scan of millions of groups was likewise compiled again for each layout. Another request could so time the rows before that step, which no delay hid yet.

**Cause.** A core had one delay, at its end. The same could happen on a node with room, if the cache dropped a column during a long scan.

**Fix.** [A delay comes before each such step](../scans-in-legs.md), and a scan holds on to the columns that it has prepared.

**Cost.** A scan whose columns don't fit has one more delay for each leg. A node uses up to 32 MiB, or a sixteenth of its cache's size, to keep legs few.

**Tests.** `TestAScanWithNoRoomReadsTheDiskOnlyAfterADelay`, `TestAScanWithRoomReadsTheDiskOnlyBeforeItsFirstRow`, `TestAScanCompilesAmongItsRowsOnlyIfItIsHugeAndAfterADelay` and `TestADelayAmongTheRowsIsAsLongAsTheLast`.
