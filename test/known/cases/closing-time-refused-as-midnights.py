"""A day's real times in UTC are refused as midnights if five visits end at 19:00 in New York.

The control's clinic closes at 18:30.
"""

from datetime import datetime, timedelta

from lab import CONTROL, Cluster, verdict, write

DAY, SLOTS = "2026-01-05", 20 if CONTROL else 21


def slot(number: int) -> str:
    """Half hours from 08:30 in New York."""
    return (datetime(2026, 1, 5, 13, 30) + timedelta(minutes=30 * number)).isoformat() + "Z"


cluster = Cluster(nodes=1, replicas=1)
stay = {"type": "integer", "min": 0, "max": 60, "days_between": ["START", "STOP"]}
cluster.create(
    "visits", {"stay": stay}, day={"column": "visit_date", "source": "START", "zone": "America/New_York"}
)
rows = "".join(f"{patient},{slot(patient % SLOTS)},{slot(patient % SLOTS + 1)}\n" for patient in range(105))
file = write("visits.csv", "patient_id,START,STOP\n" + rows)
load = cluster.cli("load", "visits", file, "--from", DAY, "--to", DAY, check=False)
verdict(load.returncode == 0, f"the load exits with {load.returncode}: {load.stderr.strip()}")
