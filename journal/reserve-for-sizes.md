# A reserve in the cap for the sizes of storage

## The problem

Segments brought two sizes that follow from noisy counts: [the range of patients' numbers](applying-loads.md#patients-numbers), and [the number of buckets](segment-store.md#what-is-public).
A job's speed shows both, and nothing paid for either. Jobs can spend a cap to its last digit, so a patient could lose more than the cap.

| Count | Loss as it was first stated | What a second reading found |
|---|---|---|
| Patients, with a scale of 512 | ρ = 1.7 × 10⁻⁵, and 10⁻⁵ for each cut | Right, but the same under every cap. Under (0.1, 10⁻⁷) with 24 days a year, it is more than a whole day's cap. |
| Rows, with a scale of 2.56 million | 1.3 × 10⁻¹⁰ | That is for one day. It grows with the square of a patient's rows: 1.3 × 10⁻⁶ for 100 days of 20 rows, and 0.04 for 365 days of 1,000. |

The cap that a balance shows must stay the published conversion of (ε, δ), and a new day must have spent nothing.

## Options

| Option | Why not |
|---|---|
| Sizes from public facts | No public fact says how many patients there are. A fixed 750,000 numbers in each bucket would slow every small dataset, and large ones must still be cut. |
| Add it to each job's shift | One patient can add a third to an array, which takes milliseconds. The noise that makes this unlikely is drawn once, so a chance times a size is no bound on many jobs. |
| Slack in the conversion to (ε, δ) | The exact conversion gains about exp(−α(α − 1)ρ)/(α(α − 1)), which is ρ = 4 × 10⁻¹⁰ under (10, 10⁻⁷). A cap that is given as ρ has none. |
| Slack in the price of a delay | It is 1.7% of the part for time, and one job that takes a whole cap pays almost nothing for time. |
| A part of each charge, on the base | Jobs on 74,000 slices would pay it 74,000 times. |
| One reserve for a year | It is *K* times cheaper. But the ε that the audit and `dataset create` state for a patient with one day would be too low. |
| **A reserve for each day, which every job leaves unused in proportion** | Chosen. No balance, receipt or verifier changes, and every stated bound at the cap is true again. |

[The proof](../docs/privacy.md#sizes) is in the manual.

## What it costs

Noise is 0.1% wider, and a cap answers 0.2% fewer jobs. An empty bucket has 64 times the scale in numbers: 32,768 under a huge cap as before, about 49,000 under (10, 10⁻⁷) with 24 days a year, and 99,000 with 100.
The scale stops at 16,384, where that is a million. Below a day's cap of 1.2 × 10⁻⁴ the share therefore grows, and at 2.4 × 10⁻⁷ it is everything. Release 0.3.0 answered next to nothing there either: the time of a filtered count cost at least 2 × 10⁻⁶.

## What is left

Charges from before the reserve cannot be changed. If they have filled all of a patient's days, migration adds up to one reserve to that patient's loss.
The sizes also cost the same when little was spent, so the audit's ε for a partly spent day leaves them out. Only the cap is a guarantee.
