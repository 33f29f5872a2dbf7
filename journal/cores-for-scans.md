# Scans on every core of a small machine

## The problem

At the cohort mix's peak, a node of four cores was idle for an eighth of the time, while about nine jobs waited for a core. One of Go's threads never scans, so that Raft always hears the network, and the node had as many threads as cores.
So three cores carried circuits, delays, planning and noise, which are four fifths of the work. The fourth was half idle.

## The design

A node that has all of a machine of up to seven cores runs one more thread than it has cores, and all but one of those may scan. The kernel then gives Raft its turn, with [the short slices](neighbours.md) that the node asks for.
A node of one core has always run so. No delay changes: time that a spinning thread loses to another does not count towards its delay.

| Option | Why not |
|---|---|
| The same on large machines | It gains at most a sixteenth from eight cores on, and the waits beside hostile users were measured with a free core. |
| The same under a container's quota | The further thread would have the kernel stop the whole node at the end of each period. |
| Planning on the spare thread | A flood of long plans would then hold up Raft. |

## Measured

On an idle Zen 3, the peak rose from 118 to 122 jobs a second to 133 to 152, in [three runs side by side](marks.md#measured). At 70 jobs a second the p99 was 116 to 188 ms, against 130 to 209 before.
On a busy machine with a slow disk, one run with two further threads was a tenth slower than one without. The waits beside a hostile user were not measured again on four cores.

## A scan offers its processor to the kernel

On 200 one-core machines, a scan was 21 to 36 ms on its way, where its six messages needed 6. The guess was that Go polls the network too seldom. It does not: the second thread waits in the poller.
But the kernel often lets the scan's thread go on when that one wakes, and then looks again only at its next tick, which is every 4 ms. A message needs several such wakings, and so does a tunnel that carries it.

**The rule.** If scans may take all of a machine's processors, each calls `sched_yield` at the end of each quantum, just where it offers its core to other scans.
Those pauses come [equally often in rows and in delays](../docs/privacy.md#time), and another request could feel them before. The time that others take counts neither as delay nor against the user.

A small program had one core and two threads. One goroutine spun in quanta of 0.25 ms, and 800 calls a second each passed through three others, as in the transport. A second process on that core stood for the tunnel.
These are round trips in µs, as the range of three runs on an idle machine with Linux 6.18.

| | Direct: mean | 90% | Through the tunnel: mean | 90% | Quanta done |
|---|---|---|---|---|---|
| No scan | 295 to 354 | 461 to 650 | 597 to 961 | 939 to 2,020 | |
| The kernel's usual slices | 956 to 1,366 | 3,392 to 4,639 | 1,652 to 1,685 | 4,041 to 4,381 | 4,520 to 4,583 |
| Short slices, as before | 367 to 504 | 683 to 1,524 | 1,293 to 1,383 | 3,378 to 3,818 | 4,278 to 4,498 |
| And `runtime.Gosched` after each quantum | 1,288 to 1,492 | 3,348 to 3,778 | 1,519 to 1,737 | 3,915 to 4,042 | 4,330 to 4,634 |
| **And `sched_yield` in its place** (kept) | 205 to 277 | 365 to 435 | 612 to 716 | 1,184 to 1,348 | 4,269 to 4,397 |
| That, with a third thread | 298 to 492 | 431 to 983 | 579 to 727 | 1,100 to 1,362 | 4,243 to 4,414 |

So a scanning node now answers as quickly as an idle one. `runtime.Gosched` makes things worse, probably since it wakes the second thread to look for work, which uses up that thread's claim on the processor.
Beside another program that never pauses, the scan did 15% fewer quanta than without the call, in one run.

**On 200 machines it gained little that could be seen.** At 50 jobs a second a scan was 18 ms on its way in 0.6.0, and 17 in a later build with this call. Most of that time was [the questions to its holders](dispatchers.md). The call took 0.5% of a node's time.
