# The testers' leads about answers

| Lead | Result |
|---|---|
| A mean of small `EXP` products reads 0. | Reproduced, and [fixed](bugs/mean-of-small-values-reads-zero.md). |
| A free sum's interval is too narrow at a sigma under 0.5. | [Already fixed](bugs/free-sum-has-too-narrow-intervals.md). Its test has a sigma of 0.45. |
| A partial result of 2²⁴ cells passes the 256 MiB of a message. | By reading, it can't. A cell takes 28 bits for rows, at most 22 for days and 64 for a square, so at most 15 bytes. |
| `scanning.Allocate` panics above 256 MiB. | It did, and now maps a larger region (`TestAnAllocationMayBeLargerThanARegion`). No job was found that asks for so much. |
| `ROLLBACK` keeps a cost, and a closed connection keeps its job. | [The first](bugs/rollback-keeps-a-cost.md) and [the second](bugs/closed-connection-leaves-its-job.md) are fixed. |
| `public.visits JOIN labs` can read another dataset than `public.visits` alone. | That is the manual's rule: a bare name means the dataset of that name only if that has all of the query's tables. |
| A day whose midnight was skipped, as in Santiago, gives another answer than PostgreSQL's. | Real once an interval is added, and [now refused](bugs/skipped-midnight-plus-a-day.md). |
| A job pays while a free answer is out of reach. | Real. It [now waits two minutes](bugs/free-answer-out-of-reach.md). |

## A parameter whose type changed in the upgrade

This is [fixed](bugs/parameter-pays-again-after-the-upgrade.md).
