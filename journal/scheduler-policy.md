# The default scheduling policy

The aim: answer nearly every modest job at once, and leave at most half as much of the average
analyst's jobs unanswered as the best published policy. [docs/scheduler.md](../docs/scheduler.md)
describes the result. This is how it came about. Figures are the percentage of the average analyst's
jobs left unanswered, on seed 1 unless said, so lower is better.

## The first design, and how far it was from possible

Commit a802b47 has the starting design: unlock each block in proportion to the demand seen at its
age, rank analysts by dominant share, and advance anyone an equal share. (It lacks a cap on one
analyst's weight in the histogram.) Before tuning it I wrote the hindsight bound, a Lagrangian dual of
the linear program, which takes seconds on 1.3 million jobs. That was the most useful step: it showed
that tuning would not close the gap.

| Policy | crowd | studies | peers | young | surge | flooder |
|---|---|---|---|---|---|---|
| Best baseline | 14.9 | 46.1 | 24.2 | 26.5 | 47.4 | 40.4 |
| First design | 13.7 | 28.6 | 36.1 | 19.1 | 32.0 | 21.1 |
| Levels and appetite | 8.5 | 27.8 | 36.7 | 14.1 | 30.3 | 20.7 |
| ... reserving only for truly modest jobs | 7.5 | 17.3 | 15.7 | 12.3 | 27.7 | 13.8 |
| Hindsight | 5.3 | 12.8 | 12.1 | 6.0 | 16.3 | 9.4 |

The first design lost to DPF-N on `peers`, and on `young` it answered only 63% of the modest jobs
that span a year.

Two observations gave the present shape.

1. **Unlocked budget cannot be steered.** It must go to any job that fits, so a flooder with tiny
   jobs takes each step's worth. Only locked budget can be given to someone in particular. So under
   contention nothing unlocks ahead of spend, and everything is an advance.
2. **The dual says what to admit.** A job is worth one over its analyst's number of jobs, and costs
   its cost times the prices of its blocks. Every block lives the same life, so prices are about
   equal, and the rule is a threshold on cost × days × the analyst's rate: the appetite. Splitting a
   job leaves that product as it was, and flooding raises it.

The threshold could follow a feedback controller, but that has gains to tune and must be told the
right pace. Solving for it at each step, from a histogram of demand by age and appetite, needs neither.

## What each part is worth

One part removed at a time, from the policy of commit 551aba6. In brackets are the percentages of
modest jobs, and of those of a year or more, answered in 5 minutes, where either is under 99.5.

| Without | crowd | studies | peers | young | surge | archive |
|---|---|---|---|---|---|---|
| Nothing removed | 7.4 | 16.8 | 16.3 | 9.7 | 23.6 | 27.8 |
| Appetite: the level bounds an analyst's spend | 11.0 | 29.6 | 41.1 | 12.9 | 30.8 | 31.3 |
| The record of what was asked: a full share by spend | 7.3 | 17.8 | 19.3 | 9.6 | 26.0 | 24.3 |
| The rule for a first large job | 7.4 | 16.6 | 15.6 | 9.7 | 23.6 | 27.8 |
| The floors of half a share and an eighth of the level | 7.2 | 16.4 | 15.9 | 9.6 | 23.7 | 27.8 |
| Lingering interest in old blocks | 7.2 | 16.4 | 16.1 | 9.2 | 23.2 | 31.2 (95.7, 99.4) |
| Insurance for a young dataset | 7.4 | 16.8 | 16.3 | 11.6 (99.6, 82.9) | 23.6 | 27.8 |
| The fixed insurance | 7.3 | 16.2 | 16.2 | 9.3 | 23.3 | 27.4 |
| Discounting demand beyond 200 days | 7.7 | 17.6 | 17.0 | 10.3 | 24.4 | 28.0 |
| The three-day mean | 7.4 | 16.8 | 16.3 | 9.6 | 23.4 | 28.3 (99.4, 99.8) |

Appetite is nearly all of the gain. (That row keeps the forecast by appetite. An earlier run with a
true max-min forecast was also worse than appetite: 11.4 against 8.5 on `crowd`, 17.5 against 15.0
on a young `studies`, and within 1.5 points elsewhere.) Lingering and the youth insurance protect
modest jobs. The floors, the first large job and the fixed insurance each cost up to 0.7 points, and
stay because they buy things that this metric cannot see: nobody gets nothing, a rare large job is
not starved, and an old block has something left for a question that nobody has asked before.

## Wrong guesses

- **I credited the wrong change.** The third step in the first table changed three things at once:
  shards recorded what analysts had asked, the forecast counted only truly modest jobs as
  untouchable, and the ceiling on an analyst's spend rose from one level to four. I put the gain down
  to the first. The ablation shows that it is worth 3 points at most, and loses 3.5 on `archive`. It
  doubles an account to 448 bytes. It stays because it tells the shard exactly which jobs are modest,
  but it is the first thing to remove if memory matters.
- **The mean price over a job's blocks** is what the dual prescribes, and needs every shard to know
  every level. Requiring each block's own level instead was no worse (geometric mean 15.0 against
  15.5 over eight traces), so a shard decides from its own blocks alone.
- **Letting anyone with under a share of spend go up to the level** took `peers` from 15.1 to 23.3.
  The rule now needs the analyst to have asked for under half a share.
- **Averaging the level over three demand scenarios**, and **keeping a fifth of the remainder back**,
  gave nothing (14.4 and 15.3, against 14.4).
- **Judging modesty by an analyst's lifetime demand** from their first day helps short traces (33.4
  to 27.7 on 60 days of `crowd`) and hurts long ones (7.4 to 9.7), because old blocks then run low
  and turn light analysts' studies away.
- **Lingering at every age** reserved a sixth of each block for a week's demand that then ended. It
  now starts at 60 days.
- **A held-out trace failed.** On seed 101, `newcomers` answered 88.6% of modest year-wide jobs: the
  forecast took a newcomer for someone who had always asked at that rate. Tracking when each analyst
  began gave 98.9%. The blocks that still ran out were those born before most analysts had asked
  anything. A 5% margin on the modest forecast left one seed in seven failing. Keeping 15% of silent
  analysts' shares gave 100% on all seven, and better averages too. `newcomers` therefore counts as a
  tuning trace, and the reported figures use a new seed.

## Short and even traces

Every trace so far ran for three years. Commit 4fbceb8 came from running them for 20 to 300 days, and from
four new short ones. Tuning used seed 7 at 400 to 1,000 jobs a day. This table is seed 201.

| | alike | alike-120 | equals | young-120 | famine-30 | sprint | weekly | pilot |
|---|---|---|---|---|---|---|---|---|
| Before | 38.8 | 59.1 | 32.9 | 26.8 | 69.2 | 64.4 | 67.5 | 70.1 |
| After | 35.4 | 42.9 | 25.8 | 22.3 | 52.0 | 53.1 | 64.3 | 68.6 |
| Best baseline | 34.5 | 42.2 | 24.0 | 33.8 | 65.1 | 44.5 | 59.7 | 57.0 |

The last three were held out. The other long traces gained up to 0.6, and `newcomers` lost 0.2.

**The worst fault was not the one I was looking for.** On `famine-30` only 77% of modest jobs were answered, and 46% of
the wide ones. The newest blocks were exhausted within a day. I guessed at too little insurance, but five whole caps of it
changed nothing. Spend rose by 1/16 of the cap an hour, which is the shard's bound, so the level was holding nobody back.
An analyst's first two jobs counted as one job in 1,000 days, an appetite below the lowest level, and on the
first day nearly every job is someone's first. Half a job more for everyone, over the time in use, gave 100% and
took the unanswered share from 66 to 56. Anything from half a job to four did as well.

**The reserve was not the main loss among equals.** That was my second wrong guess. Changes in turn:

| | alike, 120 days | alike, 30 days | equals | young, 250 days |
|---|---|---|---|---|
| Before | 48.7 | 62.3 | 30.4 | 22.4 |
| Insurance at most half of the shares left unasked | 48.6 | 62.3 | 30.4 | 19.8 |
| The level stretched by 1.4 | 42.4 | 55.5 | 29.4 | 18.9 |
| A sharper guess at which jobs were modest | 41.8 | 54.4 | 26.0 | 18.7 |

The level was turning away today's job for an identical one next week. But the last two changes took three years of `peers` from
17.1 to 19.8, so both now follow how alike the appetites are, and `peers` is at 16.9.

| Also tried | Result | Kept |
|---|---|---|
| No floor under the insurance | `alike` 34.8 against 35.4, but two exhausted blocks closed half of all ranges | No: the floor is 1% |
| An hour's demand as that floor | Blocks were still exhausted | No |
| Stretching a young dataset's level, whatever the appetites | Up to 0.8 better, and 1.1 worse on 60 days of `peers` | No |
| Half the insurance for a young dataset, and for classes | 86% of wide modest jobs, on `studies` from one block | For classes only |
| Modest demand foreseen for 3 times the time in use, not 6 | `pilot` 3.5 better, long traces up to 0.5 worse | No |
| ... for 2 times, before the half job | 76% of wide modest jobs, against 89% | No |
| Judging modesty over 2 or 4 times an analyst's time so far | `pilot` 64.8 to 60.2 or 54.0, long `crowd` 6.7 to 7.4 or 8.4 | No |
| Other demand foreseen for 3 days plus 0.4 of the time in use | `sprint` 2.5 better, long traces 0.2 to 1.1 worse | No |

The last rows are one trade: what a short trace gains is taken from the blocks' later life. Datasets are
meant to last, so I kept the side of the long traces. The baselines' figures for the long traces were not computed again,
since neither their code nor the seed changed.

## The likely start

For 31,000 queued jobs with 30 days of patience I recorded the wait, the distance from the level, the block's age,
the level one and three days before, and the levels of blocks 1, 7 and 21 days older. Only the distance says much: the
median is about 20 hours at 1%, 130 at 3.5% and over 30 days at 7.5%. That is nearer a square than the line of
60 hours a percent that was in use. Near the level, the quartiles are over 40 times apart.

So the share within twofold did not improve: 22% to 31%, from 15% to 36%. The estimate is a fair median (43% to 55% of jobs have run
by then), and the message now gives it as even odds, and says when the job will probably expire first.

## What was not solved

- **No worse than the best baseline.** Six of the twenty traces are at 1.02 to 1.20 times it. On two of them no schedule
  that answers every modest job can match it.
- **`archive`.** Hindsight saves the blocks that will become popular. No forecast sees that coming.
- **A far-future load** no longer unlocks old blocks within a day, but it still ages them for good. They unlock over
  90 days, and their levels rest on a forecast for a far wider band of ages. The load is what must refuse it.

## Against the rough model

The project began from a rough model whose traces I don't have. I set `crowd` (load 1.3) and `studies`
(load 1.7), from one block over 1,200 days, so that first-come answers about what it did there. These
are percentages answered, on seed 201.

| | First-come, average analyst | Default, average analyst | Default, modest in 5 minutes | Default, all jobs |
|---|---|---|---|---|
| Model | 93.8 / 71.0 | 97.8 / 87.2 | 100 / 99.9 | 88.9 / 55.5 |
| Ration | 94.5 / 68.0 | 97.6 / 94.8 | 100 / 100 | 94.5 / 68.2 |

That is a clear gain on the second trace. On the first it is a tie for the average analyst (99.0 on
seed 101) and a gain in all jobs.

## A pass over a long queue

With 100,000 three-year jobs that all fit, a pass took 78 s. Each grant raised the keys of all of its analyst's jobs, and each of those was computed again over 1,100 days. Now an analyst's
jobs are put in order once, and only the first is keyed again. With a short cut in `Fits` for unlocked budget, `BenchmarkPassGranting100000ThreeYearJobs` takes 2.9 s on a busy machine.
A cluster's pass stops after 16,384 grants, which also bounds what a home's loop accepts at once, and looks for doomed jobs by the cap alone, with no estimate of their waits.
Those 16,384 take 0.8 s. With 150,000 jobs waiting that do not fit, passes took 1.4 s of 20 in the leader's test harness, the ranking included, in pages of 1,000 jobs.

## Latecomers

In the trace `returns`, analysts come and go, and go back to the days of a surge months later. One block was exhausted, and with it every range across it.
The table gives the percent of modest jobs of a year or more that ran within 5 minutes, and then of the average analyst's jobs that were answered.

| Change | Seed 2 | Seeds 5 to 7 |
|---|---|---|
| None | 92.8; 50.2 | 89.0 to 93.1; 48.7 to 50.0 |
| No half share from a block's last 5% | 93.5; 50.1 | |
| Insurance for modest jobs of 5% of the cap in place of 2% | 97.3; 50.0 | |
| The same, at 10% | 100; 49.3 | |
| Keep 30% of silent analysts' shares in place of 15% | 100; 50.3 | 97.4 to 98.6; 48.6 to 50.2 |
| The same, at 40% (kept) | 100; 49.8 | 100; 48.3 to 50.0 |
| The same, at 50% | 100; 49.4 | 100; 47.8 to 49.5 |

On seeds 8 to 10, which nothing was chosen on, 40% gives 99.7, 100 and 100. A run of 400 days loses 1.5 points for the average analyst. None of 19 older traces lost over 0.02 points.
This does not help where analysts are replaced after the earlier ones have had their whole shares, which no trace models.

## Fewer parts, and newcomers

The policy had about 40 constants. Each part was taken out in turn, on 14 traces at seed 7 (the long ones for 700 days at 300 jobs a day). The table gives the largest loss for the average analyst,
and the lowest percent of modest jobs, or modest wide ones, where that fell.

| Without | Largest loss | Modest | Kept |
|---|---|---|---|
| The three-day mean | 1.7 (`archive`) | 95 (`returns`) | Yes |
| Lingering | 2.8 (`archive`) | 97 (`returns`) | Yes, now at every age, which is one constant less |
| The stretch among alike appetites | 7.9 (`alike`, 120 days) | | Yes, as one constant |
| The insurance for a dataset's first days | 2.4 (`famine`, 30 days) | | Yes |
| The bound of four levels | 0.6 | 95 (`returns`) | Yes |
| Insurance for classes | 0.1 | 99 (`returns`) | One constant of it: without any, small jobs starve a rare large one on a dataset that does not grow |
| Insurance for a young dataset | 0.7, and a gain of 3.3 | | No: lingering at every age covers it |
| An eighth of the level for everybody | 0.6 | | No |
| Discounting an analyst's first two jobs | 0.1 | | No |
| A sharpness that follows likeness | 0.6 | 99 (`returns`) | No |
| The fixed insurance, and its scaling by spare shares | 0.0 | 98 (`returns`) | No: see below |

The policy now has 17 constants that were chosen by measuring, and the shards have five bounds. The two that estimated a wait by chance went too. That estimate was within twofold
for 22% to 31% of jobs, so a job is now told only what unlocking will do.

**Newcomers.** In the new trace `replaced`, 150 of 900 analysts hand their accounts to newcomers, who first ask for up to a share of the last year. 87% of modest wide jobs ran.

| Tried | `replaced` | Cost elsewhere |
|---|---|---|
| Insurance of 10% or 20% | 85% to 86% | 2 to 4 points. I had forgotten that it was capped by the shares that analysts leave spare, and they leave none. |
| A shard refuses all but modest jobs in a block's last 10% or 12% | 99% to 100% | 7 to 9 on `peers`. Modest jobs eat into that part, and then the cheapest other job is refused too. |
| 10% kept by the level, whatever is spare | 100% | 4.6 on `alike`, 2.0 on `peers` |
| The same, at 7% | 97% | 3.1 on `alike`, 1.0 on `peers` |
| 9%, less as appetites are alike (kept) | 100% | See below |

Newcomers who ask for half a share each need 8.3% of a block, and nothing shows beforehand that they will come. So the two aims conflict: all modest jobs, and no trace more than a point worse.
Modest jobs rank first. At seed 201 and full size, `replaced` went from 94.0% to 100%, and seven of the 21 other traces lost more than a point: `large` and `dashboards` 1.6, `peers` and `young` 1.5,
`surge` 1.3, `sprint` 1.2 and `famine-30` 1.1. `young-120` gained 2.1. Taking the larger of the insurances for newcomers and for silent analysts gave 98.6% on `returns` at that seed, so they are added.
Both traces then gave 100% on seeds 7, 8 and 201. The published policies' figures were not computed again, since neither their code nor the seed changed.

## Who runs a pass, as of 0.6.0

The leader of the shard with the dataset's newest day unlocks budget in steps, and runs a pass after each step. While
that shard is down, the next older one does both. A shard takes one step for each period, and one that missed a step is
sent its rates. A home with waiting jobs also asks for a pass at least every 2 seconds. If it gets no word within 4
seconds, it runs a pass over its own jobs.

With several shards, a pass grants together only jobs that fit in any order. A home starts them in turns, by analyst and
by the shards that they need, so that a slow shard holds up no other. Each home also goes through its queue for jobs
that another job's answer has made free, or whose data is out of reach.
