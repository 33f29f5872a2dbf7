# The journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the
code as it was when the decision was made. The [manual](../README.md#the-manual) describes it as it is now.

Start with [what is open](open-work.md), [what is left of the older bugs](left-of-the-bugs.md), the aims of [0.4.0](aims-of-0.4.0.md), [0.5.0](aims-of-0.5.0.md) and [0.6.0](aims-of-0.6.0.md), and [the contracts between the parts](contracts.md). A *trial* is a test of a
finished part on real processes, as its users would run it. The folder [bugs](bugs) has a note on each bug that was found
before the work on 0.4.0 or after its release. Bugs with one cause share a note.

## Privacy and prices

- [Accounting: one integer, and floats that can only err the safe way](accounting.md)
- [Drawing exact noise fast, in time that hides the draw](noise-sampler.md)
- [Pricing a whole patient on daily blocks](patient-price.md)
- [Limiting a patient's days](days-per-year.md)
- [Charging before the noise](charge-first.md)
- [Paying for a scan's time](scan-time.md)
- [Making time cheap](price-of-time.md)
- [One delay for many scans](convoys.md)
- [Steps that cannot pause](steps-that-cannot-pause.md)
- [Scans in legs](scans-in-legs.md)
- [Time that is still not paid for](unpaid-time.md)
- [Days that meet cold caches](cold-days.md)
- [A trial of convoys, offers, large products, stated waits and large loads](trial-of-convoys.md)
- [Paying once for a segment's size](paying-once-for-size.md)
- [A reserve in the cap for the sizes of storage](reserve-for-sizes.md)
- [Slices](slices.md)
- [Means, variances and percentiles from noisy integers](derived-statistics.md)
- [Intervals for rows that noise picks](picked-rows.md)
- [Pricing questions about cohorts](cohort-planner.md)
- [Exact quotients within a patient](exact-quotients.md)
- [The top ten of a large product of keys](large-products.md)
- [A table of patients, and enrolment](patients-and-enrolment.md)
- [The shape of a bucket's slabs](shapes.md)
- [The price of time in lanes](set-bits.md)
- [Shorter delays at the same price](steady-scatters.md)
- [One fence for sixteen rows](bunched-scatters.md)
- [Even scans](even-scans.md)
- [Marks: reading fewer planes in lanes](marks.md)
- [Less work for a scan in lanes](shorter-scans.md)
- [Scans on every core of a small machine](cores-for-scans.md)
- [Builds of slabs on a busy node](busy-builds.md)
- [Can a reserve pay for overruns?](paying-for-overruns.md)
- [Slabs for an erasure, before its commit](foreseen-erasures.md)
- [A join to the span that holds a date](one-row-for-each-patient.md)
- [Statistics of a study](statistics.md)
- [Intervals that are measured, and not assumed](measured-intervals.md)
- [The speed of a study, and of planning](speed-of-a-study.md)
- [Half a folder](half-a-folder.md)

## The ledger and the scheduler

- [The book of budget](budget-book.md)
- [Committing a job across shards](commit-protocol.md)
- [One ledger shard against forty](shards.md)
- [The default scheduling policy](scheduler-policy.md)
- [Shared tables](shared-tables.md), [their late rows](late-rows.md), and [buying them beside slices](buying-shared-tables.md)
- [Trying shared tables on real processes](trying-shared-tables.md)
- [Sharing what slices free](sharing-slices.md)
- [Trying the scheduler's slices on real processes](trying-shared-slices.md)
- [What a waiting job is told](stated-waits.md)
- [When a change binds](when-a-change-binds.md)
- [One seed, one input, one scan](leases.md)
- [A job has one meaning, fixed once](one-meaning.md)
- [Why two sides of a partition can both use an ID](one-id-two-sides.md)
- [A job ID names one request on both sides of a partition](intents.md)
- [Why a question keeps three names](one-identity.md)
- [Who gets a free answer, and how that is recorded](free-answers.md)
- [Working an answer out from a paid one](excerpts.md)
- [The testers' leads about answers](leads-about-answers.md), and [about free ones](leads-shared.md)
- [Six tries for more answers](trying-for-more-answers.md)
- [An archive for keys that come in no order](archive.md)
- [Does the cluster still stop at ten million jobs?](long-history.md)
- [Auditing a ledger that does not hold still](audit.md)
- [Rotating the receipt key, and renewing certificates](key-rotation.md)
- [Doubt never ends in a charge](doubt-never-charges.md)
- [Storing large free answers](large-free-answers.md)
- [The wide charge in the ledger](wide-charge.md)
- [Projects](projects.md)

## The vault

- [Ceilings: what a shard may release before the vault has it](ceilings.md)
- [Shipping logs to the vault, and restoring from it](shipping.md)
- [A vault of three stores](three-stores.md)
- [Growing a vault from one store to three](growing-a-vault.md)
- [Shipping only what the vault lacks, and clearing up after a failed snapshot](resuming-uploads.md)
- [Sending only the parts of a snapshot that have changed](reusing-parts.md)
- [Comparing only what a store may lack](narrow-catch-ups.md)
- [Rows and answers in the vault](vault-files.md)
- [The vault, checked on real processes](vault-check.md)
- [Checking the vault](checking-the-vault.md)
- [Fixes that were tried and left out](failed-fixes-of-the-vault.md)
- [A new key for the vault when a node is removed](vault-keys.md)
- [Health and removals under steady loads](health-under-loads.md)
- [Leads about the vault and membership](leads-about-the-vault.md), and [more](leads-vault.md)
- [No allowance by default](default-allowance.md)
- [With no allowance, a restore is a failover](exact-restores.md)
- [Ending a hold through the vault](vetoes.md)
- [Stand-ins for rows that are out of reach](stand-ins-for-rows.md)
- [The waits that stay](waits-that-stay.md)
- [A busy or distant vault](swamping-the-vault.md)
- [A slow vault is not an outage](slow-vaults.md)
- [With a vault, the vault decides what happened](salvage-with-a-vault.md)
- [Machines that boot while the vault is out of reach](booting-in-an-outage.md)

## Storing rows

- [The segment format, and what a row does to a scan's time](segment-format.md)
- [The store for segments](segment-store.md)
- [Moving stored datasets to segments](migration.md)
- [Trying the store for segments, and the migration](trial-of-the-store.md)
- [Erasing patients, days and datasets](erasure.md)
- [Merging two IDs of one person](merges.md)
- [One person has one history](one-history.md)
- [A held load outlives an erasure](rewriting-held-loads.md)
- [Paid totals through a night's upkeep](paid-totals.md)
- [A trial of erasing, retiring and deleting](trial-of-erasure.md)
- [A trial of projects and upkeep](trial-of-projects-and-upkeep.md)
- [What a load makes cold](what-a-load-makes-cold.md)
- [Waiting for a tick](waiting-for-a-tick.md)
- [Leads about the store](leads-store.md)
- [Waiting for cold work](waiting-for-cold-work.md)
- [Sizes that prove nothing](sizes-that-prove-nothing.md)
- [Paying for every scan of a charge](repeated-scans.md)
- [Reading only the days that a job pays for](reading-only-paid-days.md)
- [Dropping the engine of day blocks, and splitting `column`](day-blocks-and-scan.md)
- [Packed segments](packed-segments.md)
- [A new dataset starts with one bucket](one-bucket.md)
- [Slabs in nodes](slabs-in-nodes.md)
- [Slabs that are derived from the last ones](derived-slabs.md)

## Queries and scans

- [Planning SQL over declared domains](query-planner.md)
- [One rule for partial periods](partial-periods.md)
- [Mending answers whose bytes are promised](revised-plans.md)
- [Column layout and the scan engine](column-layout.md)
- [Counting distinct patients without telling which rows matched](distinct-patients.md)
- [Totals, shared scans and faster kernels](scan-speed.md)
- [Waiting less for memory](scan-memory.md)
- [Scattering only the rows that pass](failing-rows.md)
- [Running totals on segments](running-totals.md)
- [Sending scans to holders that have room](scan-routing.md)
- [One dispatcher for each group's long scans](dispatchers.md)
- [Binding a statement to a tree](binding.md)
- [Running a patient's operators in a bounded time](patients-executor.md)
- [An index by code](index-by-code.md)
- [Scans of billions of rows, on many nodes](scans-at-scale.md)
- [The top code of a span's end is infinity](open-ends.md)
- [Tests of values that have no exact fraction](precise-tests.md)
- [Which groups an outer query counts](ruled-out-groups.md)
- [What the planner assumes of stored rows](what-the-planner-assumes.md)
- [Groups of empty values](groups-of-empty-values.md)
- [Can the planner stop forking for each sampler?](samplers.md)
- [Splitting the planner, its answers and the catalog](split-of-query.md)
- [How circuits run](circuits.md)
- [Integers and totals in lanes](lanes-integers.md)
- [Compiling cohort programs into lanes](lanes-compiler.md)
- [Building slabs](slabs.md)
- [Trying to break the lanes engine](lanes-testing.md)
- [OMOP's vocabulary](vocabulary.md)
- [ATLAS's definitions as SQL that lanes can run](atlas.md)
- [OMOP studies in real nodes](studies-in-nodes.md)

## Loading

- [Loading: code on the steward's machine, publish in one step](loading.md)
- [Reading files: on all cores, and without guessing](reading-files.md)
- [Files: declaring in place of guessing](declaring-files.md)
- [One patient, several spellings](patient-ids.md)
- [One form of ID for each dataset](one-form-of-id.md)
- [Telling rounded IDs from sound ones](rounded-ids.md)
- [Timestamps that stand for dates](midnights.md)
- [Applying loads inside a bucket](applying-loads.md)
- [A first history of five billion rows](first-history.md)
- [What a load costs on segments](speed-of-loads.md)
- [A node's memory while a history is loaded](memory-in-loads.md)
- [Every route's largest input](largest-inputs.md)
- [When a load may take stored rows away](replacing-rows.md)
- [Which stored rows a load takes away](rows-that-go.md)
- [One row for each key of a source](one-row-for-a-key.md)
- [Giving back days that no job has read](reclaiming-days.md)
- [Loads that do not collide](loads-that-do-not-collide.md)
- [A trial of loading on segments](trial-of-feeds.md)
- [A catalog of 730,000 loads](many-loads.md)
- [Thinning the catalog's log](thinning-the-catalog.md)
- [A public bound on what loading loses](bound-on-losses.md)
- [A load that one patient stops](stops-that-leak.md)
- [Holding one patient's rows, and not the whole load](holding-one-patient.md)
- [Keeping other rows out of what a token is told](what-a-token-is-told.md)
- [Leads about loads](leads-loads.md)
- [The catalog alone decides a load, once](deciding-a-load.md)
- [Asking what rows mean, in place of guessing](asking-not-guessing.md)
- [Whose patient IDs a sender uses](whose-ids.md)
- [Limits on a patient's rows in a year, and in all](rows-per-year.md)
- [Taking an OMOP folder as it is](omop.md)
- [Who chooses the years of a load of spans](years-of-spans.md)
- [Trying a folder's tables for less](cheap-dry-runs.md)
- [Stating what files are like](stating-what-files-are-like.md)

## The cluster and its disks

- [The catalog: a log on every node](catalog.md)
- [A change applies once, and never over a later one](late-changes.md)
- [Whose word a request needs](stale-copies.md)
- [The Raft log: our own segments, and Pebble only for state](raft-log.md)
- [Where blocks live, and how a job reaches them](data-placement.md)
- [Where answers are stored](answer-store.md)
- [Placing replicas, and knowing when a node can go](membership.md), and [spares, fewer replicas and dead nodes](healing.md)
- [The security log](security-log.md)
- [Founding a cluster once](founding.md)
- [Empty disks, founding, and the list of answers](disks.md)
- [Lost and old disks](lost-disks.md)
- [A data folder names its owner](disk-owner.md)
- [A node that has joined begins no second mark file](late-marks.md)
- [Removing a node without taking the last copy](last-copies.md)
- [Full disks, and data from a later release](full-disks.md)
- [A rollback or a reboot](rollback-or-reboot.md)
- [Lost time](lost-time.md)
- [A rollback that is proven afterwards](proven-rollback.md)
- [A snapshot lists its terms](terms-in-snapshots.md)
- [What a rollback or a lost record must cost](what-a-rollback-must-cost.md)
- [A user's number has a tag of their name](users-numbers.md)
- [A rollback that names deleted files](regaining-loads.md)
- [Restoring lost days of several tables](restoring-several-tables.md)
- [Two losses that no node can repair](what-no-node-can-know.md)
- [Running two releases, or refusing to](version-gate.md)
- [Time to health after a restart](restart-time.md)
- [From a power cut to answers](power-cut.md)
- [Filing an answer for reuse without reading](filing-without-reading.md)
- [A release runs only beside the one before it](one-release-beside.md)

## Load and faults

- [Admission and overload](overload.md)
- [One window in place of many controls](window.md)
- [One window for the cohort jobs of all nodes](cluster-window.md)
- [Room for short jobs, and one rule for overload](room-for-short-jobs.md)
- [A zone's loss and return, under cohort jobs](a-zone-returns.md)
- [Heavy and light users on one node](neighbours.md)
- [The hot leader's one core](hot-leader.md)
- [A charge on 40 shards](a-charge-on-40-shards.md)
- [A second copy of a swap that stalls](second-copy-of-a-swap.md)
- [The hot leader became slower than in 0.3.0](hot-leader-regression.md)
- [Direct forwarding against batching relays](relays.md)
- [Fewer packets, and a quicker failover](frames.md)
- [Failover and the transport](failover.md)
- [A leader that is alive and useless](slow-leader.md)
- [One view of which nodes are silent or slow](silent-and-slow.md)
- [Copies of jobs, and nodes that return](copies-and-returns.md)
- [Judging a node by the work that it finishes](judging-nodes.md)
- [What a job costs the node that takes it](job-cost.md)
- [Last trims of a job's cost, and a price that was too low](last-trims.md)
- [What HTTP costs a job, and how a client gets past a silent node](http.md)
- [Many new connections at once](new-connections.md)
- [Many jobs in one request](batches.md)

## The front doors

- [The console's job IDs follow from the question](console-job-ids.md)
- [The console pays once, and forgets its user](console-state.md)
- [Prices that people can read](readable-prices.md)
- [Who may query what, and single sign-on](access.md)
- [A trial of access rules, sign-on and the PostgreSQL door](access-trial.md)
- [A second door, for PostgreSQL's clients](postgres-door.md)
- [Trying the PostgreSQL door as analysts would](postgres-trial.md)
- [What a statement means at PostgreSQL's door](postgres-meaning.md)
- [PostgreSQL's catalog, and what dashboards send](postgres-catalog.md)
- [Saved views](views.md)
- [A connection's path and zone, and views](a-connections-meaning.md)
- [A package, an image and Kubernetes](packages.md)

## Tests and measurements

- [A review of the limits, warnings and options](limits-review.md)
- [The baseline, and measuring against it and the peers](baseline.md)
- [Two hundred machines](200-machines.md), [the target under a real cap](the-target-under-a-real-cap.md), [the target in 0.7.0](the-target-in-0.7.0.md), and [where the time goes](where-the-time-goes.md)
- [Figures of earlier builds](earlier-figures.md) and [of release 0.4.0](figures-of-0.4.0.md)
- [The simulator: how much is real, and whether it has teeth](simulation.md)
- [Fault testing on real processes](fault-testing.md)
- [Tests that fail by timing](tests-that-fail-by-timing.md)
- [A record of clients' requests, checked against the promises](record-check.md)
- [Checking release 0.3 from outside](outside-check.md)
- [Checking all features together](all-features-together.md)
- [The final check of release 0.4.0](final-check.md), and [of 0.5.0](final-check-of-0.5.0.md)
- [Checking release 0.6.0 from outside](outside-check-of-0.6.0.md), and [that of 0.7.0](outside-check-of-0.7.0.md)
- [Tests that fail by chance](tests-that-fail-by-chance.md)
- [Splitting the largest types, and the quick suite](splitting-types.md)
- [Rare failures of the fault tests](rare-failures-of-fault-tests.md)
- [What the fixes after 0.2.0 cost in speed](cost-of-fixes.md)
- [What was kept of the work after 0.2.0](unreleased-work.md)
- [A trial of sampler 3, reuse and guards on real processes](trial-of-queries.md)
- [Trying the new rules for disks and slow nodes, and the upgrade from 0.3.0](trying-disks-and-upgrades.md)
- [Checking the upgrade from 0.5.0](upgrade-from-0.5.0.md)
- [A second reading of the proofs for cohorts and slices](trial-of-privacy.md)
- [Trying to learn about one patient in 0.6.0](one-patient-in-0.6.0.md)
- [Trying to break five arguments](breaking-the-arguments.md)
- [Making the weakened tests strict again](strict-tests.md)
- [A trial of cohort SQL](trial-of-cohort-sql.md)
- [A trial of the manual](trial-of-the-manual.md)
- [A newcomer's reading of 0.6.0](newcomer-in-0.6.0.md)
