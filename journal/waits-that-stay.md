# The waits that stay

The older proofs about waits left out the vault. Taking it into account ended [a hold with a silent home](vetoes.md) and [a job with absent rows](stand-ins-for-rows.md). This page goes through the others.

## A vault that takes no write

Promise 2's 30 seconds give way. [A home that can't ship](default-allowance.md#holds-in-an-outage) sees the same as one that was rolled back with its memory to before its commit, so its abort can't be believed.
A veto is a write too. A read is not enough, even if the vault still serves reads: the home's swap may be on its way, and land when writes work again. The model catches that as "reading is enough".
With no allowance no job could spend the freed budget in the meantime.

With writes of *w* seconds, a hold's yes takes up to 2*w* to leave, and its commit 2*w* more. A veto at a fixed age would free it in time only if that age, a read and a write fitted in 30 seconds.
For *w* = 8 the age is 14 seconds, which is less than an answered job needs. So it would keep promise 2 by breaking promise 5 for every job across shards.

## A bare majority after a boot

Promises 2 and 5 give way. With a vault in reach there is no wait. Without, [two runs](lost-time.md#why-no-wait-closes-the-first-of-these) leave the same bytes on the machines that are up, and in one of them the cap is spent.
Under default settings those machines could charge nothing anyway, since no charge leaves unshipped. What they would serve is [revoked tokens and second answers](bugs/old-copies-serve-in-an-outage.md).

## Scans that faults keep interrupting

Promise 5 is about scheduling, and such a job was charged in time. Its answer is late.
Each scan's time can be seen, and reveals a share of the price that was paid. Those shares add up to at most 1, so they tend to 0, and [the delays grow without bound](repeated-scans.md). A bound on the delay would need a bound on the number of scans, after which a paid job would never be answered.

The vault doesn't help. A scan that was killed has shown that it had not ended yet, whatever is stored. Saving each bucket's exact totals there would spare the finished buckets a second scan, but not the one that was interrupted, and would keep unnoised counts outside the cluster.

## A free answer that can't be read

A job that could be free is [refused after two minutes](doubt-never-charges.md#a-free-answer-that-is-out-of-reach), though it fits. An answer is read from the vault too, so this takes an outage of both, or a loss.
Paying would keep promise 5, and was the rule of 0.5.0. It spent budget for good on answers that came back a minute later. The refusal is free, and says how to pay.

This is why the longest wait of a job that fitted, in 1,000 seeds of `TestSeeds`, rose from 3.6 s in 0.4.0 to 132 s (seed 694). The simulation makes a quarter of all answers unreadable for good.
Twelve seeds have a wait of about two minutes, and each has such a refusal. The longest in the others is 15.9 s (seed 545), which was not traced.

## A folder that hangs at the start

**No fix was built.** A node's first step reads the label in each of its folders, so that it never uses another node's disk, and `blocks` is one of them. Four stores then open that folder.
Starting without it would need a state in which the node has no rows and does not say that it lacks them, since its word counts towards calling a file lost. Until then, such a node is one that is down, which the cluster survives.
