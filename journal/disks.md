# Empty disks, founding, and the list of answers

## The problem

A node could not tell a lost disk from one that was mounted late. It took the empty folder for a new disk, and the cluster moved votes and answers there. Each
consequence then got a patch: leaving a hidden folder one node at a time, going back to it if a shard froze, a rule for who may begin a mark, and a count in the
catalog of which disks had held answers. Nine known issues were still open in 0.3.0. In one, reinstalling every first node founded a second ledger.

Both halves inferred what they could have been told. An operator knows whether a disk is new, and the ledger knows every answer.

## Empty disks

**The rule.** A node writes nothing into an empty folder, or in place of a missing mark, until an operator says that the disk is new. A waiting node is the same as one that
is down, which every other part allows for. `disks: temporary` gives that word at every start, which `ration up` needs.

- Each of the four data folders can be a mount point, so each has the owner's label, and the rule holds for each.
- A mark speaks only of its own disk. A mark file that does not know the log's disk used to make the node set a sound ledger aside. It now counts as missing.
  That needed one more change: a condemned disk's mark used to lose the disk's ID, so an old copy of it would have passed as unknown.
- A read-only configuration folder cannot hold the marks. They go beside `data_dir`, and stay there. That is weaker against a restore of that whole disk, which
  then rests on the machine's memory and the peers. Moving the default there for everybody would have weakened every node.

**A wrong guess.** I first had a node start again at once whenever `data_dir` was mounted over. An old test then failed: three nodes with temporary disks had healed onto their mount
points, and all left together. So a working node stays, and the status warns. It leaves only if it has no replica and cannot get one. What is gone is the automatic, careful leaving,
and the automatic way back. With temporary disks an operator now does those by hand. With lasting disks the case does not arise.

## Founding

| Option | Why not |
|---|---|
| A ticket in the configuration | A reinstall copies it again. |
| A ticket that expires | A reinstall can come before that, and a first start after it. |
| A request to the running nodes with the admin's token | It needs an API on a node that has no disk, and adding a node would still need a command on its machine. |
| **`ration disk new --found`, which leaves a file in `data_dir` until the founding** | Chosen. The charter of [founding.md](founding.md) is unchanged, and is now drawn only if every first node has that file. |

For a loopback host, `ration init` already runs on the node's machine. It leaves the order in the cluster's folder, outside the configuration, and the node deletes it.
`ration up` and `ration cluster add` do the same. Restoring a copy of that whole folder from before the first start, or an image of the ordered disks, repeats the order. Only a vault can refuse that.

## The list of answers

| Option | Why not |
|---|---|
| Page through every record on each removal | Minutes at 30 million answers, and the status would learn of a loss late. |
| Sums in the replicated state | A new format behind the upgrade's gate, and a logged migration. A dead 0.3.0 node could never be removed, as it holds the gate shut. |
| A copy of each key in time order | 40 more bytes for each job on every replica |
| **Each replica's own index: sums by period, and which archive pages have each period** | Chosen. It needs no gate, and the nodes already kept the same sums for their repairs. |

Only the last was built. Indexing old records takes 0.94 µs an answer in memory (`BenchmarkListingOldAnswers`), 2,048 at a step.

| Three nodes on a shared machine, upgraded one at a time from 0.3.0 after 419,000 jobs; one run | A status takes |
|---|---|
| Under 0.3.0 | 10 ms |
| The first that was timed after the upgrade, and later ones | 74 ms, 10 ms |
| At 7,000 jobs a second | 30 to 47 ms |
| With all 372,000 answers gone: the first that was timed, and later ones | 0.69 s, 9 ms |

Tens of millions of answers were not measured.

**A wrong guess.** I took each job's key to be its own. In that run a fifth were shared: two small counts of one millisecond often draw the same noise, and a node keeps one copy.
The list counted both, so no check could finish, and none of the small tests had shown it. The index now keeps 8 bytes for each key, to count it once.

**Why a check is right.** One witness speaks for each stripe. If the witnesses' counts and 64-bit sums of a period add up to the ledger's, they have those very keys, but for a
collision. Known damage is taken out of a witness's sums. Otherwise each key is read back from some node. A result is remembered only if the witnesses alone decided it, and only
under sums that were the same before and after. Without that second reading, a witness that fetched in between would have vouched for its own empty state.

**What it does not see.** Damage counts only once a scrub or a read has met it. An answer whose key has not yet reached the ledger is not listed, but still has its seed. With one replica, a
key that arrives between a removal's check and its commit could be on the removed node alone.

An answer that no node has blocks every removal until it is acknowledged, even of a node that lacks it too. That node's true disk may be late, as in an upgrade on a mount point that 0.2.0 had used.

A file of answers that was copied back used to be overwritten. A node now skips the numbers of files that it misses, checks the open file's size before each write, and stores again the
intact records of any file that does not match its index.

## Lines

| | 0.3.0 | Now |
|---|---|---|
| Code for disks and founding | 1,067: `node/{mount,retreat,owner,standby,mark,listing,answers,losses,disk}.go`, `catalog/custody.go`, `answerstore/folder.go` | 638: `node/{claim,order,standby,disk}.go`, `cmd/ration/disk.go`, `answerstore/folder.go` |
| Its tests | 859: `node/{mount,mark,answers}_test.go`, `catalog/custody_test.go`, `operations/{owner,late_disks,late_marks}_test.go`, `upgrade/late_disks_test.go` | 395: `operations/claim_test.go`, `upgrade/late_disks_test.go` |
| Nine scripts of known issues, and `lost-disk.md` | 606 | 153 |
| Together | 2,532 | 1,186 |
| The list, which is new | | 843 of code in `tally`, `state/answers.go`, `client/answers.go`, `answerstore/check.go` and `node/answers.go`, and about 400 of tests |

So the part about disks is about half of what it was, but with the list the whole is hardly smaller. Counting was shorter than checking, and wrong.

## Disks that are mounted over a running node

If a folder is emptied or unmounted while the node runs, the node restarts and waits. If another disk is mounted over
all of `data_dir`, the node keeps using the hidden folder, and the status warns you. Its next restart is like losing a
disk, so restart such nodes one at a time. If a shard is then called frozen, unmount that disk and restart the node.

With temporary disks, a running node takes its answers along to a disk that is mounted over `answers`. If you mount
that while the node is stopped, first copy the `.answers` files from the mount point to it, under unused numbers.
