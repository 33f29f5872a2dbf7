"""A dataset of release 0.5.0 that has some spend, under the newest release."""

import json
import os

from lab import BIN, Cluster, write
from steps import COUNT, DAY, until


def upgraded(spend, shards=1):
    """A day's cap is 1. Returns the cluster, an analyst's token, and the reply that spent some of it."""
    cluster = Cluster(nodes=1, shards=shards, replicas=1, binary=os.environ["RATION_050_BIN"])
    schema = {
        "name": "visits",
        "cap": {"rho": 24},
        "unlock": "immediate",
        "unit": {"column": "patient_id", "rows_per_day": 1, "days_per_year": 24},
        "day": {"column": "visit_date"},
        "columns": {"age": {"type": "integer", "min": 0, "max": 110}},
    }
    cluster.cli("dataset", "create", write("visits.yaml", json.dumps(schema)))
    rows = "".join(f"{n},{DAY},30\n" for n in range(1, 101))
    cluster.cli(
        "load",
        "visits",
        write("visits.csv", "patient_id,visit_date,age\n" + rows),
        "--from",
        DAY,
        "--to",
        DAY,
    )
    ann = cluster.user("ann")
    code, reply = cluster.decided_job(ann, "first", COUNT, DAY, DAY, rho=spend)
    assert code == 200, reply
    cluster.kill(0)
    cluster.binary = BIN
    cluster.start(0)
    cluster.cli("status", "--wait", "2m", check=False)
    assert until(lambda: cluster.cli("dataset", "lanes", "visits", "--dry-run", check=False).returncode == 0)
    return cluster, ann, reply
