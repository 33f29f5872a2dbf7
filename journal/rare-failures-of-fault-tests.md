# Rare failures of the fault tests

Before release 0.4.0, about one whole run of the tests in three failed somewhere. This entry covers `test/faults`, `together`, `operations`, `restore`, `upgrade` and `known`, and their harness `clustertest`.

## How they were found

Every package was run over and over on 16 cores. Other work kept the machine's load between 100 and 1,000, and at times a sync took 50 to 180 ms.

Single tests also ran about 1,800 times on builds with stalls planted through `go build -overlay`. A signal from outside would have undone the tests' own pauses.

| Planted | How |
|---|---|
| A busy disk | `Fsync` and `Fdatasync` wait out windows that follow from the clock, so all processes stall together: 0.1 to 12 s at a time, or about 0.14 s for each sync |
| A paused process | Each stops its own world at random, for 0.1 to 5 s |
| A late goroutine | One sleeps for up to 0.2 s at a lock, a channel or a socket |

The rates below are under those conditions, which are harsher than CI's.

## Faults in the product

| Symptom | Rate before | Cause | Fix |
|---|---|---|---|
| `charged_unanswered` in the storm | Once. Its own test failed 8 of 10 runs. | A leader emptied its mailbox just before the router stopped filling it. Five jobs lay there until the node next led, two minutes later, and were then charged. | A group that doesn't lead empties its mailbox at each turn. |
| "node 1 is slow" for two minutes | Six runs of five packages, with up to 16 tests each | Each status makes the nodes sync, and a node is slow until half a second passes with no slow sync. So the wait itself kept an idle cluster unhealthy. | `status --wait` and `cluster remove` pause for 1.5 s while a node is slow. |
| `vault attach` fails | Always, with writes of a second | A probe's dozen calls had 4 s in all. | They have 30 s, as under `ration init`. |
| A drill says that a sound vault lacks rows | Twice | The cluster merged a load and deleted its files after the drill had read the catalog. | The drill checks again if the catalog has changed, up to five times. |
| A caller with no token gets no refusal | Once | Its connection could be closed before the reply was flushed. | The reply is flushed first. |
| `ration up` could call a backup sound | Found by reading | A starting leader passed for ready after a second, though it had not read the vault. | It is unready until it has, or ten seconds have passed. |

## Faults in the tests

| Test | Rate before | Cause | Change |
|---|---|---|---|
| `TestNoDayPassesItsCap…` | 2 of 3 | A stall of a second is an outage of the vault, and a restore may forget the jobs that end in one. | Leaders log each outage. The test repeats its kill until none has just begun, and still requires every ID's bytes. |
| Four more restores with an allowance | Found by reading | The same | If an outage was logged, they wait for the vault before the loss. |
| Jobs with no patience in `test/restore` | Found by reading | An outage turns them away, which passed for a spent cap. | They are sent anew, for that reason only. |
| Waits for health under load | Found by reading | Traffic on a busy disk keeps nodes slow. | They accept slowness alone. It must still end at rest, after each checked record and in the test of a slow leader. |
| `test/together` | 3, at a load of 400 | Around a restore it waited for a moment when no new answer lacked its third copy. | It waits for that only before a disk is lost, and at the end. |
| `slow-block-disk-holds-up-jobs` | 1 of 6, and then 0 of 12 | Its one job was quick, as it is when a stalled node leaves its scans to others. | The disk stays slow, and the bug has gone only if 60 jobs are quick. |
| MinIO never starts | 1, which hung for 30 minutes | If its port is taken while it starts, MinIO can run on without listening: 5 of 21 such starts. | The port is reserved. |
| `TestARotationFails…` | 1 | Its one try at a paused node timed out. | It asks until the node replies, and any success fails it. |
| `TestOneRolledBackMachine…` | 2 | The returning node exposed the one that was restoring, which set its replicas aside. The command rightly asked to be repeated. | The restore follows the exposure. |
| `TestAChargeOnLostRows…` | 1 | A node that had yet to find the loss abandoned nothing, and called the cluster healthy. | It repeats until the job has ended, which must still be with 410. |
| `TestALeaderThatIsMostlyStopped…` | 1 | The other nodes stalled too, and the slow one won an election. | That is excused only if one of them logged the other's silence. |
| Steps that set a test up | Found by reading | One try, or a command's 15 s | They retry for as long as the tests' other clients. |
| `FreePort` | Found by reading | All packages together can want about 130 of its 140 blocks. | It waits for one. |
| Killed nodes | Found by reading | A script waited 0.2 s for a death, and `TestUp` trusted a process ID. | Both look in `/proc`. |
| Disks | Found by reading | Three renames under a running node, and an unmount that another node's `stat` can block | The node is stopped meanwhile, and the unmount is lazy. |

## Wrong guesses

- The late charges came 120 s after their requests, which is also a request's deadline. So the first change had the test cancel every absent job, and would have hidden the bug. The node's second election had the same timing by chance.
- The first fix for slowness spaced out all polls. Under steady loads a cluster is healthy only for moments, so that would have missed more of them.

## Open

- On a machine with a load of 400 for 16 cores, the tests with open-loop traffic overload their clusters.
  - The storm reported `hold_outlived` once, because no balance could be read for a minute. It passed 9 of 9 runs with three copies on two shared cores, where the longest hold took 24 of its 30 s.
  - The growth test once listed holds in doubt for 40 s. Its record was not kept, and the cause is not known.
  - `TestWithdrawalsBindUnderLoad` once got too few replies in two minutes.
- `cluster remove` needs a moment when every node has checked the newest load. With loads arriving all the time on such a machine, it found none in five minutes, twice.

`id-names-two-requests` had stopped reaching its bug, since the job's rows were on the nodes that it kills. It is marked as a race, so nothing failed. With a seventh node it showed the bug in three runs of four, and its control passed twice.
