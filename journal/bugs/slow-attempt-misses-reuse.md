# A slow job paid, or was refused, for a question that had been answered meanwhile

**Found by** a trial of the core. Two analysts asked one question, and one's job waited three seconds for its index. It was then charged, or refused for good with `budget_exhausted`, though the other's answer was stored.

**Cause.** The home looked for a release to reuse only when an attempt began. The entry that decides a job takes an unchecked release only while that is unfinished. One that was charged and stored in between met neither.

**Fix.** Before it proposes the decision, the home looks again if the dataset has had a charge since. If it finds another release, it lets the holds go and checks that one.
A release that is charged later still cannot be stored before the decision, so no gap is left.

**Test.** `TestAReleaseThatIsStoredDuringAnAttemptIsReused`.

**Cost.** One more lookup for a job that waited for other shards. `BenchmarkHotLeader` moved by less than its noise.

**Passed over.** Having the entry turn such a job back. Logged entries would then apply otherwise than they did.
