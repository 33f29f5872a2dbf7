"""`adjusted_effect` finds harm in a drug that does nothing, if several rare diseases each decide both
treatment and outcome. Here five diseases have 80 of 20,000 patients each. At the usual cost, or five times
that, about a fifth of the intervals leave out the true ratio of 1, all from above, such as 3.0 [1.1, 8.5].
That breaks "The intervals allow for the score's noise" in docs/statistics.md. Release 0.6.0 has
it too, and worse. It is what is left of adjusted-effect-misses-a-rare-strong-confounder.

Likely cause: `varianceOf` (internal/query/study/balance.go) adds each term's error as independent, and as a
straight line in the rate's logarithm. But a noisy fit stops short for every rare term alike, so those
errors add up in one direction.

The control pays 50 times the usual cost.
"""

# known: large

import random

from lab import CONTROL, verdict
from statistics_rows import BOOLEAN, ask, followed, holds, integer, shown, start

COHORTS, TRIES, DISEASES = 10, 15, [f"d{i}" for i in range(5)]
dice = random.Random(1)


def patient() -> list[int]:
    has = [dice.random() < 0.004 for _ in DISEASES]
    return [*has, dice.random() < (0.85 if any(has) else 0.15), *followed(dice, 3 if any(has) else 0.01, 365)]


columns = {**dict.fromkeys(DISEASES, BOOLEAN), "drug": BOOLEAN, "days": integer(0, 365), "event": BOOLEAN}
cluster = start(columns, [[patient() for _ in range(20_000)] for _ in range(COHORTS)])
sql = (
    f"SELECT * FROM adjusted_effect(study, treatment => drug, time => days, event => event, "
    f"covariates => ({', '.join(DISEASES)}))"
)
ratios = [
    ask(cluster, sql, 1 if CONTROL else 0.02, cohort)[0]["rate_ratio"]
    for cohort in range(COHORTS)
    for _ in range(TRIES)
]
misses = [shown(ratio) for ratio in ratios if not holds(ratio, 1)]
verdict(
    len(misses) <= 0.11 * len(ratios),
    f"{len(misses)} of {len(ratios)} intervals leave out the true ratio of 1 {misses[:3]}",
)
