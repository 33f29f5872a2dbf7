# Lost time

## The problem

With no vault, a machine that was put back *with its memory* [sold a cap again](rollback-or-reboot.md#with-the-machines-memory). The mark in
`/dev/shm` came back too, so the node saw only a restart or a pause. The proof says that such a restore looks like a pause of the **machine**. We had
read it as covering a pause or a restart of the **process**, which are common, and so had given up. It does not cover those.

## The rule

A copy of the memory either includes the kernel or does not, and each leaves a trace.

| The copy | Its trace | The check |
|---|---|---|
| Has only files: a container's checkpoint, or a backup that takes `/dev/shm` | The kernel sets a file's change time when it is put back, and no program can choose that. | The file records when the node wrote it. If the change time is over 0.1 s later, the mark is ignored. |
| Has the kernel: a hypervisor's snapshot, or an image for hibernation | The clock that counts from the boot goes back, and the peers' clocks do not. | Each connection begins with both clocks. The machine's memory keeps a bound on each peer's lead. If a lead has grown by over a second, the node clears its memory and restarts its replicas. |

Either way the node counts as booted, so its replicas are [unconfirmed](rollback-or-reboot.md) until peers, the vault or an operator vouch for them.

**Why that is enough.** Let B be put back from t₁ to t₀, and then meet C, whose vote it needs.

1. If B had compared clocks with this boot of C by t₀, the snapshot has that bound. B's old connections are dead: C either hung them up, or used them
   with the lost B, which TLS notices. So B hears C only after a new greeting, in which C's lead has grown by t₁ − t₀. The replicas are shut off before the greeting returns.
2. If not, C has booted or joined since t₀. At first we relied on C being unconfirmed, but a tester had other voters confirm it, and sold a cap twice. So B now guesses C's lead from the
   dates: C's now, and C's before its boot, or for a new node the slowest that B remembers. If that shows a loss, B does not hear C until most voters of each of its groups have shown their clocks, which settles it. If they don't in 3 seconds, B counts as booted.
   One peer is not enough: the same tester put two machines back together. [Nor are most machines](bugs/outsiders-overrule-a-shards-dates.md).

**Why a known peer never shows a false loss.** A peer reads its clock between two readings of ours, so a sample gives an interval for the lead. A loss counts only if the new
interval lies wholly above the old bound. Delay, overload and `SIGSTOP` only widen intervals. Setting the date moves neither clock. Drift gets 500 parts in a
million, and members of a group compare clocks each minute, so that this allowance stays small.

## A clock that is set forward

Some hypervisors move the guest's uptime on by the time that it lost, so every lead stays as it was. But the node did not run in that time, and it can see that by itself.
It notes its uptime in the machine's memory while it runs. It counts as booted if:

- its process has not run for over a minute, and was not just sent `SIGCONT`; or
- it starts over ten minutes after it last ran.

**Why that narrows the case.** Let a snapshot be T old, and let the hypervisor add F to the uptime. The peers' leads grow by T − F, and the node's own gap is at least F.
So a snapshot of a running node is noticed if T is over 61 seconds, whatever F is, unless the process is killed before it runs again. One of a machine whose node was down is noticed if T is over ten minutes and a second. The gap is checked
in each greeting, so by the argument above no peer is heard first. It takes no peer's clock, so it also holds if the peers have booted, or were put back too.

**Why no single failure waits.** A booted replica is confirmed by its peers in one round trip if they are all up. A cut leaves no gap, nor does a peer's death.
`SIGCONT` excuses a stop of any length. The wait needs a long absence, *and* a second node that is down when the first returns.

**Why not less.** An overloaded machine stalls for tens of seconds, and a supervisor or a deployment restarts a process within minutes. With a peer dead, either would then stop a group until somebody came.
Ten minutes is when a cluster gives a dead node up by default, and whoever starts it after that is there to vouch.

## Options that lost

| Option | Why |
|---|---|
| Wait whenever a group has had no majority in touch for a second | It is safe against every restore. But with one node of three dead, each restart or stall of another stops the group until an operator comes, and so does a partition that heals for two of three. |
| Count any gap of a second in the process's own ticks as a boot | An overloaded node has such gaps, and so has every restart. |
| Compare dates | A wrong date is common, and a resumed machine soon has the right one. |
| The hypervisor's generation counter | Linux has no common way to give it to a program. |

## What it costs

A new connection takes one more round trip. Fellow members exchange four small frames a minute. A machine that was really paused for over a second, as in a slow live
migration, restarts its replicas once. If a peer is dead just then, its groups wait as after a boot. A node that meets a new boot with a fast date counts as booted too, if one of its groups has no other majority. So does a container that is frozen for over a minute. `never_rolled_back` turns all these checks off.

## What is left

These still look like a pause of the process, and the proof applies to them:

- A hypervisor that sets the guest's clock of uptime forward, if the snapshot is under a minute old, or under ten with its node down, or has its node stopped by a signal.
- A snapshot that is under a second old, plus 1.8 s for each hour that the peer was away. Or one of a running node that is so recent, about four seconds, that a peer which was cut off all that time has not hung up.
- Peers that have all booted or joined since the snapshot, and whose dates are behind by the time that was lost.
- Most of a group, put back together with their clocks.
- A snapshot or a peer of release 0.4.0.

### Why no wait closes the first of these

Take replicas A, B and C, and a hypervisor that leaves no trace. Kill C, and then kill B and copy its machine.

1. *Plain kills.* Kill A, and start B and C.
2. *A rollback.* Start B, and sell the cap. Kill A and B, restore B, and start B and C.

B and C start with the same bytes and clocks in both, and hear only each other. So a rule that keeps the cap in the second stops the first until A returns or an operator speaks. That is a cluster
in which every process was killed, as by a bad deployment, and one stays down. The same pair of runs exists with C cut off instead of killed, or with A dead for days, since C cannot see A return behind a cut. Then the one restart of B stops the group.

| Way to wait less | What is left of it |
|---|---|
| Wait only if every replica in reach has restarted | It passes the test's script, and sells the cap twice if C was only cut off. |
| Trust a peer that saw the third node's port closed throughout | A firewall or a proxy closes ports too. And in both runs above, C was down and saw nothing. |
| Have the other two spend only up to a ceiling that all three have logged | One dead node then stops the shard at that ceiling, and what lies under it can still be sold twice. |
| B and C log that B will not serve with A alone for a time T, so that an absence of under T needs no wait | It spares only a quick restart beside a node that was already dead. Two kills at once, or a restart that takes over T, still need an operator. And a failover to A takes T. |

None was built. A vault closes the case with no wait.

The tests move the clock with a time namespace. No real hypervisor was tried.

## When a node counts as booted, as of 0.6.0

A snapshot can include the memory. So a node also counts as [booted](../docs/recovery.md#a-machine-boots) if another program has written
that file, or if its machine's uptime has fallen behind a peer's by over a second. Pausing a whole virtual machine does
that too.

Some hypervisors set the uptime forward when they resume a snapshot. So a node also counts as booted if it was down for
over ten minutes, or if its process has not run for over a minute, as in a frozen container. A quicker restart does not
count, and nor does a pause by `SIGSTOP`, however long. Such a hypervisor can therefore hide a recent snapshot's restore.
