# The wide charge in the ledger

## The problem

A day's cap is ρ/K, and a count of patients paid its whole loss p on every day that it read, though a patient loses it once.
With K = 104, all analysts together got 67 counts within ± 100.

## The rule

A job that reads the days [a, b], and loses no patient more than L, pays w = L/K′ on the base of every day of [a − 364, b + 364].
K′ is `Unit.WideDivisor`, and `schema.WideDays` gives the days, after moving b to 31 December if the job reads spans.
A claim keeps `Days` as the days that are read, so homes, IDs and reuse do not move. Its `Cost` is what those days pay, and `Wide.Cost` is the part of it that their neighbours pay too.

Each shard keeps two bounds on every day that it owns, whether the day is loaded, not yet loaded or retired:

- **A.** All that is held and spent, wide or not, is at most the day's cap c = ρ/K.
- **B.** The wide charges that are held and spent are at most f·c, where f is `patient_share`.

## Why it holds

Take a patient whose kept days lie in a window of 365 days, k ≤ K′ of them. Let S be the sum of w over the wide jobs that read a day of theirs.
The window lies inside each such job's charged days, so every day of it carries S. By A, the other jobs have spent at most c − S on each kept day.
The patient loses at most k(c − S) + K′·S ≤ K′·c ≤ ρ. By B, S ≤ f·c, which gives the finer bound ρ·(f + (1 − f)·k/K).
A history of y years is y windows. A wide job is counted in the first window in which it reads the patient, and the others are bounded as before.

A row of spans is kept on 1 January, and may be the only kept day of a history that lies later in that year. Moving b to 31 December puts that history's window inside the charged days.

## What the ledger must therefore do

1. **A day has a balance before it is loaded.** Once a dataset has a share, each logged load creates the runs that a claim on its days could touch. Advice then never changes which runs exist, which the ceilings' encoding and a leader's proposals rely on. A load sets a day's version and never its spend, so a later load or a backfill finds the charge there.
   A retired day keeps its balance, and goes on taking wide charges, since a window can have both retired and live days.
2. **Every shard of the wider range votes.** The two-phase protocol is unchanged, but goes by `Claim.Charged()`. So a wide charge is on all its days or on none.
3. **A wide claim has no slice.** It is on the base, which no fold changes.
4. **A day that was read shows it.** `Cost` must be above `Wide.Cost`. A reclaim may ignore wide spend, because a job that read the day has left spend there that is not wide.
   The neighbours' part stays, and the job that paid it read none of the reclaimed rows. So does a fee for lanes on that part, which a reclaim ignores too: it is the only write-off that counts against no limit.
5. **The share only rises.** The catalog cannot know what the shards have spent without a race, so it refuses any lower share. The bound that a verifier prints for the newest share then covers the whole history.
   A shard that is behind has a lower limit, which is safe.
6. **No allowance covers a wide claim.** Its seed, and a yes to its hold, leave a shard only once the vault has the entry. So no restore forgets an answered wide job, and days that are not loaded need no ceilings.
   The other choice was a second ceiling for the share on every day, with ceilings for days that do not exist yet. A restore would then write off the allowance on a year of future days.
   The price is that wide jobs wait during an outage of the vault, as all jobs do by default.
7. **A restore that drops a wide hold writes it off as wide,** on all its days, loaded or not. The old epoch may have said yes, and the job may have been answered.
8. **A shard that is restarted without its log takes the share to be spent** on each of its days that a job could have charged: from 364 days before the first loaded day to 364 after the end of the newest day's year.
   Loaded days are at their cap anyway. Without this, the next day to be loaded would start empty, though forgotten jobs had charged it.
9. **A charge that a rollback lost is put back on all its days,** whatever the cap and the share.
10. **An analyst's limit binds on every charged day,** so that it is not passed when a day is loaded.

## What a verifier checks

- A wide charge's days are exactly those of `WideDays`, and it is on every shard of them.
- K′ times its amount is at least the price p of the receipt's noise. That is the whole check for a count of patients, where L = p.
- A and B hold on every day. The export lists each day that has spend, loaded or not.

It cannot tell whether the query read spans, or by how much L exceeds p, just as it cannot derive a sensitivity.

## What it costs

A wide claim adds 16 bytes to each shard's charge log, whatever its days, and an export has one more line for each neighbour that is not loaded.
Advice, a proposal and the charge together take a book 22 µs for three years, and 0.5 ms for a hundred, on a busy machine. Shards divide that.
A dataset with no share has no more runs than before. `BenchmarkHotLeader` logs the same bytes and makes the same 82 and 129 allocations a job.

## Dividing the share

Levels divide a day's cap, so they stay high while only the share runs out. The test was 55 studies beside 20 analysts who send 100 wide jobs a day, with no reporting.

| Rule for the share | Modest jobs that ran at once | The average analyst's jobs answered |
|---|---|---|
| Jobs beyond an equal share of the cap leave a quarter of it, times what is locked | 69.8% | 45.1% |
| The same with an equal part of the patient share, which also has a level of its own | 97.6%, and 100% of those within that part | 64.4% |

The first guess was that the kept quarter would do. It could not: equal shares of the whole cap add up to twice a share of 0.5, so modest jobs alone used it up.
The second rule needs each analyst's wide spend, which an account has only if there is any. The level reuses the forecast's classes, scaled by the wide part of each band's demand.

Beside `reporting`, studies got 16.3% of their jobs at either rate of reports, which is just their equal shares. Shared tables and insurance leave the newest days no level, and every study charges those days.
So a study needs a reserve of its own to get more.
