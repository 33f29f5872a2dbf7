"""Means of very different ranges, answered for a `min_group_size`, are charged again for another size.

Their noises are out of proportion, so beyond its own size the answer counts as its worst noise. The
control's second job keeps the size, and asks for a larger error.
"""

from typing import Any

from lab import CONTROL, Cluster, verdict
from steps import DAY, until, visits

MEANS = "SELECT AVG(age), AVG((age > 65)::int) FROM visits"
cluster = Cluster(nodes=1, replicas=1)
visits(cluster)
ann = cluster.user("ann")


def ask(name: str, error: float, size: int) -> Any:
    def answered() -> Any:
        code, answer = cluster.job(ann, name, MEANS, DAY, DAY, reuse=True, error=error, min_group_size=size)
        return code == 200 and answer

    return until(answered, 300)


ask("good", 1, 1000)
charge = (ask("rough", 2, 1000) if CONTROL else ask("rough", 1, 2000))["charged"]
verdict(not charge, f"the rougher question is charged {charge}")
