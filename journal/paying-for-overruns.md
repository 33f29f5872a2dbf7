# Can a reserve pay for overruns?

## The problem

Work on rows that no job pays for is hidden by an allowance: [a build of slabs](busy-builds.md), [a first read](waiting-for-cold-work.md) or [an unmerged load](waiting-for-a-tick.md). Work that overruns shows roughly how long it took.
The first try at paying for that counted every build. A reviewer suggested paying only for overruns, and bounding their number by an allowance that is stored and only doubles.

## The best argument that I found

Let one patient change a build's work by at most Δ.

1. **An exact limit can't be paid for.** A build that keeps to it also says something, and for work within Δ of the limit it tells neighbours apart for certain.
2. **A noisy limit can.** Give the limit Laplace noise of scale *b*, and each build's work noise of 2*b*. By the sparse vector technique all builds up to and with the next overrun then cost ε = 2Δ/*b* together, however many they are.
3. **So *n* overruns cost ρ = 2*n*Δ²/*b*²,** if each shows only that it happened. One that shows which doubling it ended in counts once for each.

## Why it fails

| Step | What goes wrong |
|---|---|
| The size of the noise | A patient with 1,000 rows adds about 0.2 ms, by the allowance's own prices. A reserve of 1% of a day's cap is 1.3 × 10⁻⁴ at (10, 10⁻⁷) and 104 days. Ten overruns, on five nodes, of two kinds of build, then need *b* = 0.25 s. |
| The wait | Noise alone must cause no more than those overruns in some 50,000 builds, which takes a margin of about 18*b*. So every build would spin for 4 s more, and a job in a night's loads waits for two. Today it waits 2.4 s in all. |
| The bound on *n* | It holds only if the allowance has no cap. One hung disk would then make that node's builds spin for minutes, for good. And each node that takes over a bucket starts again, so *n* grows with a cluster's history, and the reserve does not. |
| First reads and unmerged loads | Their work has no bound that follows from paid numbers, and analysts cause first reads at will. Their limits would double with the data, and no stored dataset has a reserve left for them. |

These figures are calculated, and none was measured. So overruns stay unpaid, and [a known issue](../README.md#leaks-about-patients).

## What was kept

A machine that is steadily too slow overran once a week for each bucket and kind of build, and again after each restart. That is over 500 times in ten years.

- **The raised allowances are stored,** so a restart forgets none.
- **A relapse doubles the wait.** A raised allowance is halved after a week without an overrun. If that brings another overrun, the next halving waits twice as long.

Such a machine now overruns 10 times in ten years, and one bad hour is still forgotten in at most a month. The file follows from overruns alone, which anybody could see, so it shows nothing new.
Past 16 times the usual allowance every build still overruns.

`TestASlowMachineOverrunsAboutTenTimesInTenYears` has a restart after every build.

## A second reading

**The conclusion holds, but not by the first two rows.** Their arithmetic is right. Their inputs don't belong together: Δ is that of a patient with 1,000 rows, and the reserve that of a patient with one day.
A patient who spreads those rows over 104 days has 104 reserves, and then *b* is 0.025 s and the margin under half a second. The rows stand only for a schema that allows hundreds of rows on one day.
The last two rows need no such figure, and each alone defeats the design. I found no way round them.

**"Ten times in ten years" was false for builds that come seldom.** Its test builds daily. But a node halved and forgot a raise by the clock alone, so a raise of 2 was gone after two weeks, with its count of relapses.
Whole builds come only with an erasure or a restart. A machine that needs twice the allowance, with one such build a month, overran in all 120.

**The rule now.** Time alone still halves a raise, down to 1. It is forgotten only when a build has kept to the usual allowance after a further life at 1. That a build did not overrun is as public as that it did, so the file still shows nothing new.
A raise of a deleted dataset now stays in the file, at about 150 bytes.
