"""As small-group-with-a-long-tail-is-too-sure, for `poisson_regression`, where it is not mended. 3% of
20,000 patients have very uneven counts, and at 1,000 times the usual cost their rate ratio's interval is
about 0.6 times as wide as R's sandwich interval. That breaks "the outcome may vary more in some
groups than in others" (docs/statistics.md). Release 0.6.0 has it too.

Cause: `magnifiedSquares` (internal/query/study/sandwich.go) cuts squares at four deviations of the whole
cohort, and noise hides what was cut.

The control gives the group even counts.
"""

# known: large

import math
import random
import statistics
import subprocess

from lab import CONTROL, verdict, write
from statistics_rows import BOOLEAN, ask, integer, start

TRIES, TESTS = 7, [f"x{i}" for i in range(12)]
dice = random.Random(1)


def patient(is_ill: bool) -> list[int]:
    visits = (
        (30 * (dice.random() < 0.1) if not CONTROL else dice.randint(2, 4))
        if is_ill
        else int(dice.random() < 0.3)
    )
    return [is_ill, visits, *(dice.random() < 0.3 for _ in TESTS)]


rows = [patient(i < 600) for i in range(20_000)]
file = write("rows.txt", "\n".join(" ".join(str(int(x)) for x in row) for row in rows) + "\n")
script = (
    f"f <- glm(V2 ~ ., poisson, read.table('{file}')); b <- summary(f)$cov.unscaled;"
    "cat(1.96 * sqrt(diag(b %*% crossprod(model.matrix(f) * resid(f, 'response')) %*% b))[2])"
)
of_r = float(subprocess.run(["Rscript", "-e", script], capture_output=True, text=True, check=True).stdout)
cluster = start({"ill": BOOLEAN, "visits": integer(0, 100), **dict.fromkeys(TESTS, BOOLEAN)}, [rows])
sql = f"SELECT * FROM poisson_regression(study, outcome => visits, covariates => (ill, {', '.join(TESTS)}))"
cells = [ask(cluster, sql, 300)[1]["coefficient"] for _ in range(TRIES)]
reach = statistics.median((high - low) / 2 for _, low, high in cells)
held = math.erf(1.96 * reach / of_r / math.sqrt(2))
verdict(
    reach > 0.85 * of_r,
    f"the interval is ± {reach:.3f} and R's ± {of_r:.3f}, so it would hold at most {held:.0%} of the time",
)
