# A flipped bit in the log, with one lost disk, froze a shard of three

**Found by** the random faults, as part of [a wider bug](bad-bit-and-lost-disk.md).

**How it showed.** One node's disk was emptied, and one bit of another's log or mark was flipped. The shard and the catalog were frozen for good.

**Cause.** A node whose log or mark is damaged cannot know what it promised, so it gave up its votes as if its disk were lost.

**Fix.** It corrects the bit. A frame's CRC says which one it is, and a mark is short enough to try each. Both now end in a 64-bit hash, which must agree with the correction. An entry that fails its checksum while the node runs makes it open the log again, and no longer give it up.

Two shorter ways were unsafe. The CRC alone would take 3% of all damage to a frame of 16 MB for one bit, and so accept garbage. A mark that is one bit from the log's own may be that of a newer copy.

Keeping the vote without the entries cannot work: the damaged frame may be the last copy of a charge. So wider damage is still a lost disk, and [two of those are too many](../what-no-node-can-know.md). So is a bit of what an earlier release wrote, until that is trimmed.

**Cost.** 8 bytes and one pass of xxHash for each frame and mark. The mark file knows 16 disks in place of 21.

**Test.** `TestAFlippedBitInTheLogOrTheMarkCostsNoVote`, `TestOneFlippedBitIsPutRight`, `TestDamageThatOnlyLooksLikeOneBitIsNotMended` and `TestAnOldCopyIsNotTakenForAFlippedMark`. Two tests that flipped one bit to lose a write now flip two: `TestNodeThatLostWritesDoesNotVote` and `TestNoDamageLosesAWriteSilently`.
