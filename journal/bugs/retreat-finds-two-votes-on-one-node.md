# A node got two votes in a group, which then froze

**Found by** a trial of the operator's tools, three times. A node left its mount point for its disk just as a group changed its leader. The new leader promoted the disk's learner, and left the
folder's voter in. When another node then set its data aside, three votes of four were needed, and the node could cast only one of its two.

**Cause.** That a replica is gone is known for one term only. A new leader that had yet to hear it saw a learner that was ready, and no voter to replace.

**Fix.** A learner whose node has a voter is promoted only in the change that removes that voter, once that is known to be gone. The node says so in answer to the next heartbeat.

**Test.** Three cases in `TestNextChange`. The trial's script meets the race about once in 27 tries, so its passing shows little.

**Cost.** After an election such a promotion may wait for one heartbeat.
