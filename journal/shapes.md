# The shape of a bucket's slabs

## The problem

A cohort query in lanes runs a fixed circuit on each *slab* of 512 patients, with no delay. Its time then follows from the bucket's *shape*: how many slabs it has of each height. A shape must have room for every row,
it changes with every load, and an analyst can time it as often as they like. So we treat each shape that a bucket ever has as published, and pay for all of them.

The price must fit [every bound of the manual](../docs/privacy.md#many-jobs), and not only the cap:

| Neighbours | The manual's bound |
|---|---|
| A whole patient with *k* kept days, or none | *k*·ρ/*K*, which is at most *y*·ρ for *y* years |
| The same days with other rows | Four times that |
| One patient-day, under `protect: day` or from a release before 0.3 | ρ |

Nothing is promised for one year cut out of a longer history. The code is `internal/lanes/shape`, and `internal/bucket/census.go` keeps it in buckets.

## The first scheme, and its faults

Class *c* had 12 × 1.5^*c* × *w* slots in a table. A binary tree of 20 levels counted the patients in each class or above, and up to 16 cuts each counted them afresh. A class cost 1% of ρ for each further year that it takes to reach,
and the first 16 cost 1/16% more. So a patient of *y* years lost at most 2% × *y* of ρ.

That sum is right for a whole patient under a schema that never changes. The least years must be taken over all tables and with the burst, and must not be rounded up, or the first class takes a whole year's part. The rest did not hold. The percentages are by calculation.

| Fault | What it does | Mend |
|---|---|---|
| **A cap for one patient-day** | One day less can delay *every* class of a long history to a later load. Each moves two paths of the tree. Over ten years that is about 12% of ρ, where 2% are reserved. | Such a dataset divides one reserve among all classes, and halves it. |
| **An update adds a table** with many rows a day | A few days then reach classes that were priced at ten years: about 11% of ρ. Pricing them anew doesn't help a patient who paid old prices for some and pays new ones for others. | Classes are defined in days, the same for all datasets. A table's heights follow from them. |
| **Over 2²⁰ loads, or over 16 cuts** | Nothing was defined. 200 sources with five tables pass 2²⁰ loads in three years. | Trees double, and cuts share a series. Neither has an end. |
| **A lost record** of classes, or a lost counter | The bucket must count everybody again, and patients whose rows had shrunk can rise twice. Nothing paid for it. | Starts share a series too. |
| **A rollback**, if noise follows from the bucket's seed and the load's number | Two histories get one draw on different counts, and their difference is exact. Noise that is kept only in the manifest doesn't exist yet for an unmerged load. | A node's seed is a hash of all the loads' seeds so far. |
| **An erasure** that takes the patient's class away | They are counted a second time, with a minus. The model finds 1.4 reserves in two loads. | The counter has its own census, which never falls. |
| **Nine deviations** | A bound adds up as many as 21 draws, so nine of one draw's are two of the sum's. And no fixed number bounds δ for endless loads. | The margin is in the sum's deviations, and grows slowly. |
| **The finer bound** | Adding 2% × *y* of ρ triples the bound for one day when *K* is 102, and changes both verifiers. | Days pay, and not years. No stated bound changes. |

Three more faults are not in the counter. They are [conditions on the nodes](#what-the-nodes-must-do).

## The scheme

**The ladder.** The *rungs* are 1, 2, 3, 4, 6, 9, 13, 19 and so on, each about 1.5 times the last, up to 18,207. Class *c* has *s*ₜ slots in table *t* for each day of its rung *D*(*c*). The number *s*ₜ is public, and at least the table's
`rows_per_day`. No height is above what the limits allow on the loaded range of days, and the 26th class has all of that. Tables of patients and of spans have that greatest height in every class, and spans alone put a patient in class 1.
A patient with no dated row has no class and no lane, since no program can count them.

So **a patient in class *c* has rows on at least *n*(*c*) = *D*(*c* − 1) + 1 days,** whatever the tables, the burst and the order of loads. Let the *reserve* *r* be 2% of a day's cap. Class *c* has the *budget* *r*·(*n*(*c*) − *n*(*c* − 1)),
with *n*(0) = 0. Under a cap for one patient-day each class has *r*/52.

**The counter.** A bucket stores each patient's highest class so far. Each load of a table with days is a *step*, in every bucket. A *node* counts, for each class, the patients who first reached it in some steps, and gets discrete Gaussian noise
with σ² = 1/(2 × its part × the class's budget).

| Node | Counts | Its part |
|---|---|---|
| Step 0 of a new counter | Everybody | 3/4 |
| Steps 1 and 2 | That step | 3/4 |
| The root of the steps after 2ᵉ, up to 2ᵉ⁺¹ | Those steps | 1/4 |
| Each node of the binary tree below that root, which has *e* levels | Its steps | 1/(2*e*) |
| Step 0 after the *j*th cut, where steps begin again | Everybody in the new bucket | 1/((*j* + 3)(*j* + 4)) |

All parts are multiplied by 15/16. After the *l*th loss of the record they are multiplied by 1/(16·*l*·(*l* + 1)) instead.

A class's *bound* is the sum of the nodes that cover all steps so far, plus a margin of 8.7 deviations at first and 10.3 after 3,650 steps. The shape is the fewest slabs that have that many lanes in each class or above.

## Why it holds

Suppose that every node of every class is published when its last step is taken. Shapes follow from those and from public facts, unless a bound fails.

1. **Neighbours differ only in one patient's part of each node.** A class follows from the patient's own rows. Steps are the dataset's changes, which are public, and so are losses of files. The times of cuts follow from
   [other noisy counts](reserve-for-sizes.md), which are paid for. So no patient changes the load at which anybody else is counted. Other buckets don't have the patient.
2. **A patient loses at most a class's budget to that class.** Between two losses of the record, they first reach it at one step. The nodes that have this step have parts of at most 3/4 in all. After that they are only in step 0 of later cuts,
   whose parts add up to under 1/4. Each node moves by 1, and so loses its part of the budget, at every order. The factors for the losses add up to under 1.
3. **The budgets of the classes up to *c* add up to *r*·*n*(*c*).** A patient who ever reached *c* had rows on *n*(*c*) kept days at one time. So a patient with *k* kept days loses at most *k*·*r*.
4. **Any two histories of one patient differ by at most twice the budgets,** since each adds 0 or 1 to a node. That is 2*k*·*r* for other rows on the same days, where 4*k*·*r* is allowed. For one patient-day it is 2 × 26 × *r*/52 = *r*.
5. **Jobs leave room.** Each leaves 2% of its charge unused, beside the 0.2% for sizes. So all losses add up to at most *k*·ρ/*K* on every path of adaptive choices, and the same filter applies. Each node's noise is new when it is published,
   so loads may be chosen after seeing shapes. A job that is charged on more days than it reads leaves its 2% too, and its bound is never below *k*·ρ/*K*.
6. **A bound that fails** is raised to the exact count, so no row is dropped. Let *G* be the event that every bound in the patient's buckets has room under *both* neighbours, for which the margin has one spare lane.
   *G* is a set of the published outputs, and on it both real mechanisms are the ideal one. So δ grows by the chance of a failure, and not by e^ε times that. A discrete Gaussian has a Gaussian's tail bound, and the margins make
   that chance under 2⁻⁴⁵ = 3 × 10⁻¹⁴ over all classes, steps, cuts and losses. The unused part of the reserve for sizes covers that under (10, 10⁻⁷).

| Event | Why it costs nothing more |
|---|---|
| A replacement, a correction, a deletion or a retirement | The highest class stays, so rows that come back raise nobody. Shapes don't shrink either, except as the range of days does. |
| An erasure | The patient stays in the census until the next cut, whose count is paid for with or without them. |
| A reclaim | *k* is the most days that the patient has had at one time, [as for sizes](reclaiming-days.md#why-it-is-safe). |
| A restart, a repair, another holder, a pinned job, or a restore from the vault | The same loads give the same nodes with the same noise. A test pins the draws to the format's number. |
| An added table | Step 3 holds for any *s*ₜ. The table has no row until a load, which is a step. No update changes a stored table's *s*ₜ. |
| More loaded days | The classes that come into use were counted all along. |
| Merged IDs | The kept ID rises by its own rows, and the old one stays in the census. The person was under two IDs, so [that limit](../docs/privacy.md#what-is-protected) applies: at most fourfold. |

A second reader checked the sums of the parts, the six steps, δ, and the fit with slices and wide charges, and found no fault. That was by reading only.

A load that a guard stops or holds is no step. So the claim that steps are public has the same exception as the manual's: [whether a load stops](stops-that-leak.md) can follow from one patient.

## What the nodes must do

The package can't enforce these. [The next section](#in-a-cluster) says how a cluster meets the last four.

1. **Hide the time of building.** Slabs are built from the whole history, so every load would show the work of *all* rows again, with no noise: 3,650 looks at a patient who can add about a millisecond.
   New slabs must come into use at a time that follows from the shape, as [cold columns](waiting-for-cold-work.md) do, and the core must stay busy until then. What overruns that time is a limit for the manual.
2. **Pay for set bits on all days.** They slow a processor a little, and a slab has a patient's rows of *all* days. So a job on days that the patient doesn't have can still feel them, and a least price on those days is not theirs.
   With 3,650 days and one kept day, such jobs add up to 3,650 times more than the price supposes. The least price must be set so that all days of the dataset together fit a reserve, or the effect must be stated as a limit.
   One patient also moves others between slabs. At most one of each class changes height, so if the effect adds up over lanes, it is about three times the tallest lane's. No instruction or address follows the order of lanes.
3. **Show no shape for free.** A quote, a price or a refusal by the gates of all slabs would show the shape before any charge. Yet a dataset on which nothing was charged can be deleted and loaded again, with new noise each time.
   So use the heights of the top class, which are public, or else let no such dataset be deleted.
4. **Show no shape of a load that could be rolled back.** With a vault that is a matter of shipping first. Without one, a repeated load counts its patients again, just as the caps are sold again.
5. **Take the number of losses from the catalog,** since the bucket has lost its own record. If either the counter or the patients' classes are lost, start both again.
6. **Let stored datasets pay first.** A day that has spent *S* must write off *S* × 2%/(98% − the share for sizes), once no node can make a charge that leaves no such room. That is nothing on an unspent day, and a full day can't pay.
   Retired days needn't, as classes follow from stored rows. No shape may be drawn until all other days have paid.

## In a cluster

**A class needs exact counts of rows.** An upper bound won't do: a source that replaces its week every night would raise its patients without new days. So the editor of a segment reports each row that comes or goes,
and a bucket keeps each patient's rows in each table, in pages that states share.

| Where to keep the counts | Why not |
|---|---|
| Nowhere: count from the segments | Every night's load would read the history. |
| In each run of 28 days, as kept days are | A patient's total would take a look-up in every run. |
| In the manifest | Every node that reads a bucket's manifest would hold megabytes for it. |
| **In one file, which each checkpoint writes again** | Chosen. It is made with the manifest, so a lost disk takes both or neither. |

In one run of `BenchmarkFirstLoadAndNight/labs -runs 4`, with 500,000 patients, the counts slowed the first load from 5.1 to 4.6 million rows a second. A night's 200 loads went from 0.55 to 0.73 s, and wrote 1 MiB more.

A retirement reads no segment, and must work when its segments are lost. So retired rows stay in the counts until a cut or a loss counts again. That is safe, since retired days stay kept and can't be reclaimed.
It costs padding: a dataset that keeps a window of ten years has classes as if for twenty after ten more. No height passes what the limits allow on the window.

Withdrawals and loads of patients are not steps, since it is public that they raise nobody. That saves noise, and a withdrawal has no seed.

**Two faults that the scheme had not seen.**

1. *A cut is made from a checkpoint, while loads go on.* The whole bucket applies those loads and shows their steps. Its halves then apply them again, and a patient who rose in one would be counted at 3/4 twice.
   Refusing a cut after any load could starve it, and treating each such load as one more cut makes the noise grow with their number, for good. So the catalog keeps the version of each cut, and the loads before it join the cut's fresh count.
   Only the state after the last of them gives a shape, which also serves the earlier points, since no class falls. If the bucket had no counter yet, it starts at the price of those cuts.
2. *A rollback could give a cut the same noise with and without an erasure,* since that is no step. So a cut's seed also takes its exact counts. The hash is keyed, so the noise is as good as independent of them.

**Conditions 3 to 5.** A quote takes the heights of the classes, and a shape is felt only by a charged job, after which the dataset can't be deleted. What stays visible of an uncharged dataset is how long its slabs keep a core busy,
as is how long its loads do. A node sees an entry of the catalog only once the vault has it, and a trial's state serves no job, so no restore undoes a shape. The number of losses is that of the dataset's checkpoints that gave up files.
A bucket starts again only if it lost the counter, the classes, the numbers or the erased patients, or a load that it may have shown. If it lost its seed too, it has no rows, and step 0 counts nobody.

**Which datasets get slabs.** The test of a bucket with no patient is public, and needs no noise. It passes the cohort mix, ten years of OMOP at 8 rows a day, and a century of it at 250 rows a year. Bytes alone would let
a trial dataset with 1,000 rows a day take hundreds of megabytes in each bucket, so the worst patient's rows a year are bounded too. A dataset that fails still pays its 2% and counts, since a retirement can make it pass.

**A stored dataset's payment.** Let *s* be the share for sizes, and *u* = 98% − *s*. A day has spent *S*, and writes off *W*. A patient has lost at most (*u* + 2%)·*S*′ there, where *S*′ ≤ *S* is what their slices paid,
and later jobs lose them at most *u*·(cap − *S*′ − *W*). With both reserves that is cap + 2%·*S*′ − *u*·*W*, so *W* = 2%·*S*/*u* is enough. Days that only a wide charge has touched pay too.

The shards must all pay or none, with no commit across them. Deletion had solved that:

1. The catalog closes the dataset. Once every shard has logged that, and shipped it if there is a vault, nothing is charged and no hold is taken.
2. The node reads the spend. It gives up if a day has no room, or still has a hold.
3. It commits a load of the kind `TakeCensus`, which the catalog refuses if the dataset was opened or a group restored since it closed. That one entry makes the revision that leaves the reserve, starts the counters, and opens the dataset.
4. Each shard writes off its fees in the entry in which it learns of that, and remembers it. The load gives every day a new version, so a job that was priced before is stale, or must be planned again and then ends.

A restore with an allowance can come between 3 and 4, and raise a day to its ceiling. The fee then stops at the cap, which is safe, since what jobs really spent had room.
A waiting job is checked again if the payment comes between its check and its charge. At first only new values had that effect, so a slow attempt could be charged with no reserve.
A shard that hears of the payment and of a later retirement at once takes the fees first. At first it spared those days, whose rows were counted, and which wide charges could then fill.
A crash between 1 and 3 used to leave the dataset closed. Nodes now report whether they are paying, and the catalog's leader opens a dataset once none has for six seconds. A wrong guess only fails the payment, by step 3.
The new version ends the reuse of earlier answers. Covering only the newest day would spare them, but a job could then pin a point from before the counters.

The simulation ran 1,500 seeds with a payment in the storm: 1,332 paid, 64 had a full day, and 769 tries were overtaken by a load. I had expected waiting jobs to outlast a closing that is undone. One that is retried or expires meanwhile is cancelled, as in a deletion, at no cost.
The verifiers first refused the export, since they allowed a write-off only after a restore. They now allow the fee, and no more.

## The model

`loss_test.go` runs the real counter through two neighbouring histories. It knows only each published count's exact part, and which draws are added to it. It solves for the draws that would give the neighbour the same outputs,
and sums the Rényi divergence of each term by term, at the order of (10, 10⁻⁷). It tries all 6,561 histories of four events of nine kinds, 300 random ones, and six long ones that are worst for some part of the price.

| Neighbours | The greatest loss, as a part of the reserve |
|---|---|
| A whole patient | 0.979 |
| Other rows on the same days | 0.273 |
| One patient-day | 0.700 |

It catches twelve planted mistakes, among them the first six faults above, apart from the rollback, which has a test of its own. Random histories missed one: that a patient-day can also take from a count.
It shows only if the day moves each class across the first steps after a cut. Other tests check the tree's parts up to step 2⁴⁰, the variance of real draws, and the sum of the chances of failure. The model has no ledger, clock or processor, and no reclaims or merged IDs.

## Padding

These are slots for each row in the three tables of events of `ration synth health --within-limits`, over ten years, in one bucket under (10, 10⁻⁷). A patient has 251 rows on average, and *s* is 6, 6 and 16.
Each cell is after one load, and then after 3,650. I generated 100,000 patients, and repeated them for 240,000. The rows in bold and below are from the package, and the others from a script that agrees with it to 2%.

| Patients in the bucket | 2,000 | 20,000 | 100,000 | 240,000 |
|---|---|---|---|---|
| The first scheme, with nine deviations of the sum | 23.7; 41 | 3.88; 5.7 | 2.11; 2.46 | 1.87; 2.00 |
| No noise, but room for the worst patient | 19.2 | 3.38 | 1.96 | 1.77 |
| No tree: each load has its own noise | 19.7; 176 | 3.43; 19 | 1.97; 5.05 | 1.79; 3.07 |
| Square-root correlated noise, for 2²⁰ loads | 20.4; 23 | 3.48; 3.8 | 2.02; 2.08 | 1.80; 1.82 |
| Rungs that grow 1.25 times | 19.6; 44 | 3.27; 5.7 | 1.84; 2.33 | 1.64; 1.85 |
| Rungs that double | 19.9; 33 | 3.67; 5.1 | 2.26; 2.55 | 2.07; 2.19 |
| A reserve of 1% | 19.8; 49 | 3.45; 6.4 | 1.99; 2.58 | 1.79; 2.03 |
| A reserve of 4% | 19.4; 29 | 3.42; 4.3 | 1.96; 2.18 | 1.78; 1.87 |
| *s* left at `rows_per_day` | 20.6; 34 | 4.53; 6.0 | 3.18; 3.50 | 3.00; 3.14 |
| With at most 500, 300 and 1,500 rows in the ten years, which drops 0.3% | 3.9; 12 | 1.84; 2.7 | 1.65; 1.83 | 1.63; 1.71 |
| **Chosen** | **19.7; 36** | **3.43; 5.1** | **1.97; 2.33** | **1.79; 1.93** |
| In millions of slots | 9.9; 18 | 17; 25 | 49; 58 | 107; 116 |
| At step 4,095, which adds up the most nodes | 51 | 6.6 | 2.62 | 2.05 |
| After 365,000 loads | 57 | 7.2 | 2.74 | 2.10 |
| After eight cuts | 34; 51 | 4.9; 6.6 | 2.28; 2.63 | 1.91; 2.05 |
| After a loss of the record, and 3,650 loads | 160 | 17 | 4.8 | 2.95 |
| Under (1, 10⁻⁶) | 27; 211 | 4.2; 23 | 2.14; 5.8 | 1.85; 3.37 |
| Under `protect: day` | 76; 631 | 9.1; 65 | 3.15; 14 | 2.27; 6.8 |

I expected the noise to be most of the padding. It is not. A bucket costs about 1.7 slots a row for the ladder, 9 million slots for one slab that could hold the worst patient, and 9 million for ten years of noise.
No private scheme that keeps all rows can do without that slab. So the largest gains are a yearly limit on rows, good values of *s*, and one bucket for each node.

| Option | Why not |
|---|---|
| Square-root noise | It saves a tenth at 100,000 patients, and more under small caps. But its noise is not in integers, it needs every earlier draw, and it has a last step. It is the next thing to try if small caps matter. |
| Averaging each node with its children | It about halves the variance, as a reserve of 4% does. It needs stored estimates for each node and class. |
| The sparse vector technique, as for areas | A threshold needs about 32 Laplace scales to spare in each class, and later counts must still be added up. |
| One count for the dataset, divided by the hash | It would divide the noise among the buckets. But no bucket could serve a load before all had applied it, and a source that can hash IDs could make one bucket overflow. |
| Counting everybody anew at each load | The variance grows with the number of loads, as it does with no tree. |

## What each event does to a counter, as of 0.6.0

If a dataset has [shapes](../docs/privacy.md#shapes), each bucket's manifest has its noisy counter, and one more file has each patient's class and number of rows in each table.
A load changes those numbers with its rows, so it reads no other segment for them. The file takes about a byte for each patient and table, and each checkpoint writes it again.

| Event | What happens to the counter |
|---|---|
| A load of a table with days | It takes a step. |
| An erasure | Nothing, but the file forgets the patient. |
| A merge of IDs | It takes a step for each table with days, and the file forgets the old IDs. |
| A retirement | Nothing. The retired rows count towards their patients' classes until the next cut. |
| A cut | Each half counts its patients afresh, together with any loads that were committed while it was made. |
| A lost segment | Nothing, but the other rows are counted again. |
| A lost manifest, parcel, or file of classes, numbers or erased patients | It starts again, with more noise. If only the classes are lost, loading any one day again brings all days back. |
