# The aims of 0.6.0

This page is as it stood at that release. [What is open now](open-work.md) has a page of its own.
The aim was that a whole study is fast, affordable and right under a real cap.

## Aims

| Aim | State |
|---|---|
| Defaults lose nothing and answer nothing wrongly | **Not quite.** [Three wrong answers](#wrong-answers) are open. [Another page](left-of-the-bugs.md) sorts the rest into bugs and limits. |
| The cohort mix at 3 times DuckDB, with a p99 of 300 ms | [Met by the medians](../docs/performance.md#the-cohort-mix), at 3.3. One run of three had 2.8. |
| The standard mix at 5 times DuckDB | **Missed** at [4.3 to 4.98](../docs/performance.md#peak-rates). At the peak just after a load, its p99 is twice that of 0.5.0. |
| The slowest job beside upkeep in 2 s | Met beside an erasure and merges. **Missed** at 3.4 s beside a night's loads, and at up to 2.2 s beside one. |
| A Table 1 in 0.5 s, and a study in 10 s | [Met](../docs/performance.md#a-whole-study). A million patients took 4.3 s, on an earlier build with no vault. |
| 1.5 GB of disk for ATLAS's test data | 0.75 GB with yearly limits, and 2.4 GB without |
| The old executor is deleted | **Not done.** It runs stored datasets until their steward pays for lanes, schemas that can't afford shapes, and jobs beside 0.5.0. |
| 3,000 wide counts; a project's whole reserve beside 899 analysts | Met |
| 90% of ATLAS's definitions | 150 of 150 were exact. Of 60 altered ones with untested features, 58 run, and two are refused for memory. |
| Intervals hold in 93% to 97% of 5,000 cohorts | [Met](../docs/statistics.md#what-it-costs) for each column. **Missed** for one row of Poisson (97.2%), and for the planted hazard ratio at 200,000 (92.5%), since the function estimates the whole arms' rate ratio. |
| 25 studies from one cap, about 15% wider than sampling alone | 28 are bought. Rates and the effect meet the width. **Table 1 is 1.56 times as wide, and curves 1.3.** No split of the budget gets all under 1.2. |
| 95% of free jobs stay free over 30 nights | All 60 that don't read the table of patients did. With the 20 that do, it is **75%.** |
| Superset and JDBC | Met. Metabase and DBeaver were not tried. A range whose written end is not loaded is still refused, as is Superset's limit on series. |
| One of three stores fails, and no job waits 2 s | Met in single runs. Growing to three paused jobs for 5.3 s, and a removal one job for 6 s. A restore from two stores now takes `--without-store`. |
| Spare nodes, and one command to replace machines | Built. With five replicas, only unit tests cover a spare. |
| 200 machines: 50 cohort jobs/s at a p99 of 1 s, and a study in 30 s | [Met on newer processors](../docs/performance.md#many-machines). On older ones the p99 is **missed** at 1.7 to 8.5 s, and a study takes 27 s. |
| 100 jobs/s there for a minute | **Missed.** The two clusters answered 91 and 61. |
| A zone's loss and return cost 2 s | **Missed** at 4.0 and 2.2 s. The slower cluster was overloaded, and refused 13% of jobs. |
| 90% of the peak at twice the peak, and recovery in 10 s | **Missed.** Cohort jobs got 72%. Small jobs [fell over](where-the-time-goes.md#the-release) at 6,000 a second, for an unknown cause. |
| Within twice the hardware's limit | **Missed.** On 200 machines a job takes [7 times its limit](where-the-time-goes.md#what-stands-in-the-way). On four cores the peak is a quarter of it. |
| No type has over 100 methods; a quick suite | Met |
| A short README, and a manual no longer than that of 0.5.0 | Met, at about 1,200 and 81,000 words against 84,000. [A model that was new to it](newcomer-in-0.6.0.md) ran a study and followed a job through the code. |
| The outside check | [Four runs under faults](outside-check-of-0.6.0.md) broke no rule once the statistics were mended, three of them on the final product code. No real job waited five minutes in them. The installs, the five releases' data and the upgrade under load pass. [The try at one patient](one-patient-in-0.6.0.md) found one leak that stays. |

## Wrong answers

Each has a line in the README, and a test that is expected to fail.

- A regression's intervals assume one dispersion, so for a small arm that varies far more only two thirds hold.
- If an arm has no outcome, noise gave one answer in seven an interval that leaves out an odds ratio of 0. Near the cost at which a term becomes NULL, about four fifths of the finite intervals hold.
- A computed float ties with a computed threshold that agrees in 12 to 14 digits.

## Privacy: what is unpaid or unchecked

- **Somebody with a source's token and an analyst's can ask about one patient for free,** through held loads. It is in the README.
- A restore with `--without-store` can give budget back if one of the other two stores was rolled back. No program can tell.
- An overrun of a slab's build is rare, and unpaid. The last short run did not find the leak that was planted in builds. [Set bits](set-bits.md) are not paid for on days that a job doesn't read. A request that probes the cores sees a bucket's shape with no charge.
- The bound on an even scan's time was measured on one processor, and never from a client.
- The verifiers [can't tell](wide-charge.md#what-a-verifier-checks) whether a wide charge read spans, or what a patient loses beyond its noise's price.
- The security log keeps typed SQL, which may name a patient, and erasures don't change it.
- These had **no second reader:** the rule that a restore needs three stores, the fix of lent places, the wait for a place after a charge, the last rule for choosing a holder, the final code of jitter with marks, scanning on all cores of a small machine,
  the fits' rules for open intervals, the fixes of reuse after a rollback and of jobs during an upgrade, a request's wait for a folder, the timeline's logging, whole writes to S3, and the splits of types.

## Other faults and gaps

- **A file whose writer dies can stay on one of three stores until the scrub,** since only that process knew that the others missed it. This can fail `test/together` again. Comparing all stores after a restore or a crash should mend it.
  I did not check whether a restored cluster then relies on such a file.
- Plain scans pass [the cluster's window](cluster-window.md), so a flood of them is not shed. Under overload about 4% of jobs are charged just before their wait ends, and get 503 until they finish.
- A machine that dies in the middle of a write can still [lock its shard's record](where-the-time-goes.md#a-zones-loss) in MinIO for 30 s, though the gap is now one burst of packets.
- The rules that keep a node of 0.5.0 from abandoning a job missed a rare form several times, so one may be left. An answer that is still being computed is not checked against a rollback before it is reused.
- The waits beside hostile users were not measured again with all cores scanning.
- A reserve can't be raised. A refused file of pairs also erases nobody that night. `ration budget` prints about 1,000 lines for five paced years.
- A folder's first load of a new year needs its whole table of spans. Old vocabularies stay until their dataset is deleted.
- Views, statistics and PostgreSQL's catalog are not in the simulation. Even scans have no case of their own in `test/together`, and its spares and resizing run only by name.
- Seen once under heavy load, and not traced: a round of `test/together` that had not recovered after 300 s, jobs that waited 33 s beside loads, a flood of wide jobs that stalled, and a stall of 10 s on 200 machines.

## The next gains in speed

[The table of where the time goes](where-the-time-goes.md#what-stands-in-the-way) has them in order. Trace the fall of small jobs first. A fit also compiles each pass anew, and a node whose slabs are in a file builds them whole after each load.

## Tests that were changed

Of 355 outside scripts, 348 said right in one pass at 3fd93616, some in adapted copies that had no second reader. Six say what they say at 0.5.0, and one that needs 12 GiB was not run.
The copies adapt [the earlier set-ups](left-of-the-bugs.md#scripts-and-tests-that-were-changed). Four restores in `test/restore` and `test/together` now pass `--without-store`, and the vault's model has new limit cases.
Two tests of what older datasets keep failed on the new archive of 0.6.0, as they should, and now skip it.

These are **weaker:** `ration bench` counts a job of unknown outcome at its whole cost. `TestSegmentsFitTheirNoisyShape` has looser limits, and the lower bound in the statistics' test of exact loss skips fits. `test/together` checks a shared table's answer after an erasure only between two counts.
A drill fails only if a file has one copy. The simulation excuses jobs that need budget which a project returned during a long outage, which a second reader narrowed. Under the race detector, the plain storm of segments builds no unread slabs, which a second reader accepted.
Others changed with the behaviour that they demand, such as those of open ranges and of quotes on days that are not loaded.

## Failures of the whole suite

Other work shared the machine in each of these runs but the last.

| Commit | What failed | Cause |
|---|---|---|
| 6d04a3d6 | `bench/peer-postgres` | A replay now asks for an export, which that ledger lacks. |
| f0a8346d | Two storms of segments lost rows. | Their raw entries lowered the replicas to one, which only the command refused. The catalog now keeps three. The test is unchanged. |
| f0a8346d | Four tests and two known bugs' scripts | They had not followed open ranges, quotes, a project's name and the security log, or raced with a shared table's purchase. |
| Both that and d71e9a16 | The test of a vault that grows | It rested on timing. |
| Both | Tests of real nodes: 5 at a load of 470 on 32 cores, and 8 at 900. Holds lasted up to 44 s, and nodes called themselves slow. | Starved nodes, as inferred from those messages. The suite now runs fewer packages at once. |
| 95802f6d | `bench/peer-postgres` | A replay now asks for the policy, which that ledger lacked. Mended. |
| 95802f6d | `test/together`, seed 923716: the drill | Five packs of answers were on one store each, all written in the second in which every node was killed. **Not mended:** see [above](#other-faults-and-gaps). |
| 95802f6d | The same round: a false alarm | The checker took a true message of a node that had just started on an emptied disk for an alarm. It now allows that message, during that fault alone. |

It passed at 9656c0e8 and at 0f688170. The short rounds of `test/together` were broken for half an hour between those, by a case that was merged unrun.
[Earlier failures](left-of-the-bugs.md#failures-of-the-whole-suite) are kept too.
