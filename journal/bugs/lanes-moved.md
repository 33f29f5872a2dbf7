# A job in lanes got too little jitter for the patients that one patient moves

**Found** by a reviewer's calculation: in 277 of 438 jobs of the cohort mix, the gates of all classes added up to over three times the dearest one's, and at worst to 7.6 times.

**The cause.** One more patient takes a lane, and moves at most one other patient into each lower tier. [The shift](../set-bits.md#the-shift) took that to be at most three lanes of the dearest slab, since heights fall by 1.5.
But a job on a short range leaves out a tall slab's early slots, so its tall tiers are all equally dear. The work after a fold is also the same in every tier.

**The fix.** The node that runs a job adds up the gates of one slab of each tier, with the marks that it must make there, and three times the finishing. It takes the jitter for a third of that.

1. A patient changes one lane in at most one slab of each tier of their own bucket, so that sum bounds the shift. With several buckets in one run, the greatest sum counts.
2. The sum follows from the circuits, from which marks are kept, and from which tiers the bucket has. That is its shape, which is paid for, and which the job's time shows anyway.
3. No price changes, since the price does not depend on the gates. The planner still refuses by the dearest class, so a job's jitter can now pass a second, by at most a third of its tiers.

Where the sum is less than three times the dearest slab, the jitter is shorter than before.

**The test** is `TestTheJitterCoversOneLaneOfEveryTier` in `internal/store/slabstore`.

## Derived slabs drifted

**A second reading found point 1 false for [derived slabs](../derived-slabs.md).** Patients kept any lane that they still fitted, so a patient's tier followed from earlier loads, and neighbours drifted apart.
Of 60,000 patients with and without one more, 10 or 11 differed in their tier after a whole build, 22 to 28 after 12 derivations, and 148 to 171 after 60. The days in a lane's empty slots were copied too, and so recalled the tiers that it had had.

**The rule.** All that a derived lane holds follows from its patient's present rows, its tier, public numbers and fresh random bits. And each patient has the tier that a whole build would give them.

1. One function ranks the patients for both kinds of build. A derivation only chooses among the lanes of the tier which that rank falls in.
2. An empty slot's day is the lesser of the lane's first day and one that rises evenly through the kept days. Which days are kept is public.
3. Whether a build derives is public, so two neighbours' slabs are of the same kind. Their tiers then hold the same lanes, in another order, but for one patient who enters and one who leaves. The shift adds up over lanes, so their order does not matter.

**It costs** nothing that could be measured. Over 100 nights of 300,000 patients in `BenchmarkNights`, deriving and seating took 5.7 s of a busy processor twice, against 6.1 and 5.9 before. A night changes 2,300 lanes, where it changed 1,300.

**Tests.** Both failed without the fix: `TestOnePatientMovesOneLaneOfATierAfterAnyNumberOfLoads` and `TestADerivedLanesDaysRecallNoEarlierTier`, in `internal/lanes/slab`.

### A second reading of the rule

**No hole was found.** These were tried:

- **Could one more patient change the others' order?** A class is ranked by patients' numbers, which are random free places. So two neighbours' runs can be paired such that all others keep theirs.
- **Could a patient who only changes class,** as under `protect: day`, move more? They leave one rank and take another, so each tier still gains at most one patient and loses one.
- **Does a lane recall its past?** A table that is read again is filled from each lane's own first row and height, and a derived one as in point 2. Empty slots get new bits in both.
- **Does the order of lanes matter elsewhere?** It drifts: after 60 loads of 60,000 patients, about 35,500 lanes held another patient than the neighbour's. That sets how many copies a derivation makes.
  Over three seeds, the two differed by at most 20 of 1,400 routes, and by 199 of 9,600 copied words for each bit. That is one lane of the tallest tier, so [the bound on one patient's work](../derived-slabs.md#what-its-time-can-show) held. It is measured, and not proven.

Point 3 now rests wholly on the shift adding up over lanes, since over half of them are elsewhere. [That is an assumption](../set-bits.md#the-shift), which nobody has measured for a reordering.
