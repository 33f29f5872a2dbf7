# Two half connected leaders could not reach each other

**Found by** a trial of the core. The leaders of two shards each lost their links to the other's nodes, and all followers kept theirs. A job over both was told `no_majority` for as long as that lasted, though four nodes reached both majorities.

**Cause.** Only leaders talk across shards, and a detour had one hop. Each leader kept its own followers, so neither lost its place.

**Fix.** A third node that is cut from the receiver too sends the message on a detour of its own, once. So leaders meet whenever a peer of one reaches a peer of the other.

**Test.** `TestADetourTakesASecondHopWhereNoNodeReachesBothEnds`.

**Cost.** The frame of a second hop names the sender too. A message for a leader that is dead makes one more trip between live nodes.

**Passed over.** Having a leader hand over when a follower reaches more shards, which needs each to report its links, and could go round in circles.
