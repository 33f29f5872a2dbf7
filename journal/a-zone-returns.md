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

## What is left

- At that cut, the elections held jobs for 1.0 to 1.4 s. They then came all at once, and the slowest group had lost a holder. Its scans of 15 to 200 ms took 0.7 to 1.7 s. The logs show no client's wait over 3.4 s, so I did not trace the slowest.
- A restarted node's columns stay cold after its slabs are built. Each is read by the first job that needs it, which waits about a second. Reading them ahead would need a record of which were in use.
- A new leader doesn't know who was computing a job, and may have it computed again, with longer delays.
- A client that offers a wait from the start notices a dead node only after that wait.
