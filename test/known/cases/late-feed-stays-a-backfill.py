"""A late weekly feed that first sends last week again buys a shared table for only one day in seven.

docs/shared-tables.md promises that every day after the history buys it. The feed runs over 92 days behind,
so only its pace tells it from a backfill. In a dataset of several tables, that pace counts from the last
load of the earlier days (firstDayOf in internal/server/pipeline). The control sends no week again.
"""

# known: racy

import json
import time

from lab import CONTROL, Cluster, verdict, write
from steps import balance, until

cluster = Cluster(nodes=1, replicas=1)
table = {
    "day": {"column": "day"},
    "rows_per_day": 1,
    "columns": {"sex": {"type": "category", "values": ["F"]}},
}
schema = {"name": "visits", "cap": {"rho": 24000}, "unit": {"column": "patient_id", "days_per_year": 24}}
schema["tables"] = {"visits": table, "labs": table}
cluster.cli("dataset", "create", write("visits.yaml", json.dumps(schema)))
cluster.cli("dataset", "policy", "visits", "--day-seconds", 1)
cluster.cli("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", 1, "--days", 1)


def load(week: int) -> list[str]:
    days = [f"2024-06-{7 * week + n:02}" for n in range(1, 8)]
    rows = "".join(f"{7 * week + n + 1},{day},F\n" for n, day in enumerate(days))
    file = write("visits.csv", "patient_id,day,sex\n" + rows)
    cluster.cli("load", "visits", file, "--table", "visits", "--from", days[0], "--to", days[-1])
    return days


load(0)
for week in 1, 2:
    time.sleep(7)
    if not CONTROL:
        load(week - 1)
    days = load(week)
    assert until(lambda last=days[-1]: balance(cluster, last)["spent"], 120)
until(lambda: all(balance(cluster, day)["spent"] for day in days), 10)
bought = sum(bool(balance(cluster, day)["spent"]) for day in days)
verdict(bought == 7, f"{bought} of the 7 days of the feed's third week bought the shared table")
