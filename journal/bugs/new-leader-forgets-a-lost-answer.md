# An answer that was bought again did not replace a lost one after a change of leader

**Found by** [an earlier review](../left-of-the-bugs.md), and listed as a known issue of release 0.6.0.

**How it showed.** A job was refused because its free answer could not be read. The shard changed leader, and somebody paid again. Later askers were still refused.

**Cause.** A draw that is no better than the newest is not filed, unless the leader remembers that the newest is unreadable. Only its memory had that.

**Fix.** The refusal's entry already said that the answer was unreadable. Applying it now marks that draw in the replicated state, and the next draw takes a marked one's place. This needs a job of sampler 6, so no replica of 0.6.0 applies it.

**Another option** was for each new leader to file the first repeat of every question. That needs no format, but a coarse repeat would then displace a good answer that is not lost. It was not built.

A job that is refused for want of a whole answer marks that one in the same way.

**Cost.** Up to four small writes for such a refusal, and nothing for a charge.

**Tests.** `TestANewLeaderKnowsThatAnAnswerIsToBeReplaced` and `TestANewLeaderKnowsThatAWholeAnswerIsToBeReplaced` in `internal/ledger/leader`.
