"""250,000 jobs wait for budget, which is the most for a node of 4 GiB. The steward unlocks enough for all.
On four cores, some still wait after five minutes. A faster machine may miss that.

The control queues 5,000.
"""

# known: large
# known: racy

import datetime
import json
import random
import time

import history_kit
import lab

JOBS, ANALYSTS = 5000 if lab.CONTROL else 250_000, 50
FIRST, DAYS = datetime.date(2024, 1, 1), 1096


def day(number: int) -> str:
    return str(FIRST + datetime.timedelta(min(number, DAYS - 1)))


cluster = history_kit.Cluster(settings={"memory_mib": 4096})
schema = {
    "name": "v",
    "cap": {"rho": 1000},
    "unit": {"column": "patient_id", "rows_per_day": 1, "protect": "day"},
    "day": {"column": "day"},
    "columns": {"age": {"type": "integer", "min": 0, "max": 110}},
}
cluster.cli("dataset", "create", lab.write("v.yaml", json.dumps(schema)))
cluster.cli("dataset", "policy", "v", "--policy", "dpf-t", "--parameter", "1000")
rows = lab.write("v.csv", f"patient_id,day,age\nP1,{day(0)},3\n")
cluster.cli("load", "v", rows, "--from", day(0), "--to", day(DAYS))
tokens = [cluster.user(f"a{i}") for i in range(ANALYSTS)]
cluster.job(tokens[0], "all-that-is-unlocked", "SELECT COUNT(*) FROM v", day(0), day(DAYS), rho="0.0416")


def job(number: int) -> tuple[str, str, str, dict[str, object]]:
    first = random.randrange(1000)
    body = {
        "sql": f"SELECT COUNT(*) FROM v WHERE age > {number % 100}",
        "from": day(first),
        "to": day(first + random.choice([7, 30, 90, 365, 1000])),
        "rho": "0.003",
        "reuse": False,
        "patience": 86400,
    }
    return "PUT", f"/v1/jobs/j{number}?wait=0", tokens[number % ANALYSTS], body


def waiting() -> float:
    return sum(cluster.metric(node, "ration_jobs_waiting") for node in range(3))


statuses = history_kit.send([node["url"] for node in cluster.nodes], map(job, range(JOBS)), 96, seconds=420)
time.sleep(5)
queued = waiting()
assert queued > 0.9 * JOBS, (queued, statuses)
cluster.cli("dataset", "policy", "v", "--unlock", "immediate")
deadline = time.time() + 300
while (left := waiting()) and time.time() < deadline:
    time.sleep(5)
lab.verdict(not left, f"{left:.0f} of {queued:.0f} jobs still wait")
