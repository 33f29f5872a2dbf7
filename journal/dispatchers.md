# One dispatcher for each group's long scans

## The problem

Before each long scan, its caller [asked all five holders](scan-routing.md#asking-all-holders-first) how busy they were. On 200 machines that made 480 messages for a cohort job, on machines where each packet is dear.
The answers were also poor. Jobs that asked together chose the same holder, and the first idle holder to answer got the scan, however slow its machine. A job ends with the last of 40 scans, so nearly every job met both.

## The design

All long scans of a group go to one of its holders, the *dispatcher*, which runs each itself or passes it to a partner. It is the first in the group's ranking that is up and not spared, so nodes agree on it without talking.

- The dispatcher counts the scans that it has given each holder, and every reply says how many others that holder has, and its slowness. So it needs no question to find the least (1 + 2*n*) × slowness.
- A holder that has said nothing for 150 ms is asked before it gets a scan, but an idle partner gets one unasked for a second. A dispatcher is asked if it has not been heard for 250 ms. So one that has died draws scans for that long, and not until it is found silent.
- While a job is charged, its node already puts that question, by the ways that the scan will take. It names no query.
- A holder that was taken for idle still declines if it is not. One that lacks the slabs, or is stopping, turns the scan away unread. The dispatcher then tries the next.
- A caller that has no dispatcher chooses by the same code, and then mostly has to ask everybody, as before. That is so during an upgrade, for a repeat, for a result of over 1 MiB, and where nodes hold several groups each.

Nothing rests on there being one dispatcher. If nodes disagree, each dispatcher sees the other's scans in the replies.

## Why this tells nothing unpaid of the rows

1. **A pass still reads a bucket at most once.** The dispatcher has a bucket in one call at a time. It makes another only after a reply which says that no row was read. After any other failure it reports the bucket as skipped and perhaps read, and the job's node begins [a new pass](repeated-scans.md).
2. **A caller that loses its dispatcher** counts the bucket as read, as for any lost call. A holder may then still be scanning it, under the earlier pass's share of the price. That was so behind a lost relay too. A caller chooses for itself within a pass only if it has sent the dispatcher no scan, or got such a reply from it.
3. **The choice follows from paid times.** Its inputs are when scans were sent, when their replies came, and the counts and slowness of [the earlier argument](scan-routing.md#few-jobs-each-of-them-long). A reply leaves after its scan's delay. The count in it covers each other scan until after that one's delay.
4. **No row is read before the charge,** since a question to a holder starts no scan, and nothing else is sent earlier than it was.
5. **Every holder returns the same exact result.** The dispatcher passes its bytes on, and their number follows from the query.

## A cold holder passes the scan on

On 200 machines at 50 jobs a second, 5% to 15% of the plain scans that had their core to themselves still waited, mostly for 40 to 100 ms. A job has 40 scans, so most plain jobs met such a one.
Each holder [waits out an allowance](waiting-for-cold-work.md) the first time that it needs a column, though a partner may have that in memory.

**The rule.** A holder that finds a long scan cold turns it away, and does the cold work by itself, so that it is warm for the next. The dispatcher chooses again, and counts a cold holder as having 1.5 more scans. One that is chosen twice, or after two cold ones, waits as before.

1. **The holder has read no row.** What is cold is found before the first, and a scan that has built a running total is not turned away. So the next holder may use the same jitter.
2. **That it is cold is public,** by the first point of that argument. The reply leaves where the wait would have begun.
3. **The work keeps its allowance,** and its columns count as warm only after that. A node does such work for two scans at once, and keeps the place until the allowance has ended. A third is turned away with none.
4. Only a charged job causes the work, as before.
