"""A question that was answered far more accurately is charged again, if its cost was given another way.

Each question is asked accurately, and then with `error` 20. The control's first jobs ask for `error` 10.
"""

from typing import Any

from lab import CONTROL, Cluster, verdict
from steps import COUNT, until, visits

TWO_COUNTS = "SELECT COUNT(*), COUNT(*) FILTER (WHERE age > 65) FROM visits"
QUESTIONS = {
    "2026-01-01": (COUNT, {"error": 2}),
    "2026-01-02": (COUNT, {"epsilon": 1}),
    "2026-01-03": (TWO_COUNTS, {"rho": 0.5}),
}
cluster = Cluster(nodes=1, replicas=1)
visits(cluster, min(QUESTIONS), max(QUESTIONS), cap={"epsilon": 10, "delta": 1e-7})
ann = cluster.user("ann")


def ask(name: str, sql: str, day: str, cost: Any) -> tuple[float, float]:
    """The widest error of the answer, and its charge."""

    def answered() -> Any:
        code, answer = cluster.job(ann, f"{name}-{day}", sql, day, day, reuse=True, **cost)
        return code == 200 and answer

    answer = until(answered, 300)
    return max(high - low for low, high in answer["intervals"][0]) / 2, answer["charged"]


seen, paid = [], 0.0
for day, (sql, cost) in QUESTIONS.items():
    good, _ = ask("good", sql, day, {"error": 10} if CONTROL else cost)
    rough, charge = ask("rough", sql, day, {"error": 20})
    seen.append(f"after an answer within {good:g}, one within {rough:g} is charged {charge}")
    paid += charge
verdict(not paid, "; ".join(seen))
