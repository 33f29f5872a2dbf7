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
