# A zone's loss and return, under cohort jobs

## The problem

On 200 machines a zone's power cut cost the slowest cohort job 4.1 s, and its return 5.3 s. The aim is 2 s. Every such job meets a node of that zone, since it scans on a holder of each of 40 groups.

## Where the time went

I read the steps that nodes log for each job, from `bench/failover` and from the real machines.

| When | Cause | Mend |
|---|---|---|
| The cut | For half a second, new scans still went to dead holders. Each cost that wait, and a further pass with 6.4 times the delay. A dead intermediate node cost that for all of its groups. | [Holders are asked first](scan-routing.md#asking-all-holders-first), so only long scans that were under way are repeated. |
| The return | A starting node refused calls that it did not serve yet, and that counted as having read rows. | It counts as untouched. |
| | A node without slabs took a scan and gave it back, which cost a second round of calls. | It says so when it is asked. |
| | A node counted as slow only once its first build had begun. Plain scans that reached it found every column cold, and their [allowances](waiting-for-cold-work.md) doubled beside the build. They took up to 5.7 s. | A node is slow from its first word, and such a node comes last for long scans. |
| | Leaders moved back after 10 s, to nodes that were still building. This is by reading, and I saw no job wait for it. | No leader moves back to a slow node. |

## Measured

    WORKLOAD=cohorts NODES=25 ZONES=5 REPLICAS=5 SHARDS=5 ROWS=30000000 STATED_ROWS=200000000 RATE=15 NODE_CORES=1 \
    ZONE_CORES=0,1,2,3,4 HEALTH_CAP="{epsilon: 10, delta: 1.0e-7}" RHO=0.000001 LENGTH=8 AFTER=25 bench/failover power:zone power:otherzone

Each zone's five nodes shared one core. With no fault, the slowest job took 1.3 s. These are the slowest jobs in ms, one run for each figure, and none was refused.

| Build | The leader's zone: cut; return | Another zone: cut; return |
|---|---|---|
| Before | 1,042; 4,440 | 895; 4,055 |
| Holders are asked first, and a restarted node is slow. But it claims a slowness of 1. | 2,049; 5,646, and 1,886; 5,271 | 1,020; 5,738 |
| It comes last while it is slow, and then counts as the slowest. | 3,038; 2,427 | 1,227; 1,677 |
| The present rules, and faster scans | 796; 1,189 | 2,136; 1,262 |

The first and last rows ran in turn, on a calmer machine than the others. Tests shared the cores during the third row's first run, whose slowest jobs waited on nodes that had not been struck.
So the return is mended here, and **the cut shows no gain.** I did not trace its 2,136.

On the 50 processes with [sleeping scans](cluster-window.md#what-each-change-gains), asking first by itself took the slowest job at the cut from 1,482 ms to 753, and at the return from 5,081 to 2,680. Those clients did not retry, so the
19 and 12 jobs that they sent to dead nodes are left out.

On 200 machines at 60 jobs/s, the hot leader's zone then cost **4.0 s at the cut, and 2.2 s at the return.** All jobs were answered. The aim is still **missed.**

## A cut, and not a power cut, in 0.7.0

### A new leader had jobs computed twice

Twenty processes ran in five network namespaces, with 8 shards, MinIO and the real cap, and a router dropped all packets of one zone.

| What the logs showed | Mend |
|---|---|
| Notices of stored answers died with the old leader. Its successor had those jobs computed again 2 s later, with longer delays. | A node repeats its last notices to a new leader. |
| A client's second copy took the lease of a job that a well node was still computing. | A node also says which jobs it has, and a new leader lends none of them for 100 ms. |
| For ten seconds after any silence no node was `in_touch`. So every job of over 700 ms was copied, up to four times, out of the budget that the lost nodes' jobs needed. | A node that has just heard from most zones is in touch. |
| A repeated pass had 6.4 times the delay. | [It has 4.5 times.](repeated-scans.md#more-for-the-second-scan-from-070) |

These were not timed apart.

### The return was a storm

With those mends, 200 machines at 52 jobs/s refused no job. The slowest took 2.9 s at the cut, and **5.1 s at the return.** I had expected cold nodes and handshakes.

| What the logs showed | Cause | Mend |
|---|---|---|
| After the heal, nodes found a peer down again 2,800 times. Scans and relays that had been sent to it failed. | Both ends were dialling. When one got through, the other's writer stayed in its own dial for up to 2 s, until the next SYN, and answered nothing. | A new connection ends that peer's pending dials. |
| A cut-off node sent 770 kB/s and used two thirds of its core, with no job. For 3 s after the heal it had no idle time, and the tunnel's share of the others' cores doubled. | It sought 41 leaders, with 2,300 questions a second, and each question to a node that is down takes two detours. | A search that nothing waits for is ten times slower. |
| A scan on a returning node took 0.9 s, against 0.15 on others. | It looked idle. | A peer is slow for 3 s after a silence of 4 s. |
| Clients sent jobs to returning nodes, which took up to 3.8 s. | Those were ready as soon as they could be reached. | The Go client waits until such a node is `in_touch`, which it is not while most peers are slow in that way. |

A second run there, at 65 jobs/s and still without these four, took 1.6 s at the cut and 4.8 s at the return, with the same storm. When leaders moved back, the two runs took 2.2 and 2.6 s, which I did not trace.

On the twenty processes, with 16 shards, a cut-off node's packets fell from 308 to 73 a second. No peer went down again there, with or without the first mend, so only a test shows that one. **The return has not been timed on separate machines with these mends.**

### One of three stores

On those twenty processes, at 5 jobs/s, one MinIO was paused for 8 to 14 s in three runs. No job was refused. The slowest took 4.3, 3.0 and 1.1 s, all after its return. The machine's load was over 100, and scans slowed at the same moments, so those runs neither meet the target nor show a fault.
A new leader waits 250 ms for a silent store before it takes its ballot, by reading, so a zone that has a store adds that to its cut.

### Not built

| Option | Why not |
|---|---|
| Take a whole zone for silent after 250 ms, if several of its nodes are | A follower talks only to its leader, so it needs a warning and then its own pings. That gains 130 to 250 ms by calculation, and must know each zone's round trip. |
| Let a job whose charge lost its reply keep the first delay | It needs a ticket in the log, for about two jobs of a cut. |
| Dial all peers at once when the first answers | It would bring 160 handshakes together on one core. |

## What is left

- At that cut, the elections held jobs for 1.0 to 1.4 s. They then came all at once, and the slowest group had lost a holder. Its scans of 15 to 200 ms took 0.7 to 1.7 s. The logs show no client's wait over 3.4 s, so I did not trace the slowest.
- A restarted node's columns stay cold after its slabs are built. Each is read by the first job that needs it, which waits about a second. Reading them ahead would need a record of which were in use.
- In 0.7.0, charges stop for about a second: 0.6 s of elections, and 0.4 s until the last shard has voted. Fifty jobs then scan at once, and the slowest group's four holders need 1.3 s for them.
- A client that offers a wait from the start notices a dead node only after that wait.
