# A hand-over lost its election on slow links, again and again

**How it showed.** A change to the simulation drew other clusters for `TestSlowLinksElectALeaderThatStays`, and one had no steady leader after two minutes. Of 450 clusters with 600 to 1,500 ms each way, 15 had none.

**Cause.** Raft gives a hand-over up after a second, and the leader then logged an entry. The successor's request for votes came later, deposed the leader, and lost for want of that entry. The next leader knew nothing of the failure, and tried again.

**Fix.** A leader that has told its successor to stand logs nothing for half as long again as its own votes took, up to 6.4 s. On a fast network that is less than Raft's second, so nothing changes. None of the 450 clusters then failed.

**Not chosen.** The first fix waited from the start of every hand-over, so on a starved machine one whose successor never caught up would have stalled its group for nothing. Never handing over after a slow election would leave a group on the wrong node after one slow disk write.

**Test.** The same one, with 60 seeds at 900 ms. Five of them failed before.
