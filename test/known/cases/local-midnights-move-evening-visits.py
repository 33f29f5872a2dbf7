"""Real times at midnight UTC are refused beside dates at local midnight, and `--midnight date` moves them.

Each day has 70 visits at 00:00 in New York, and 30 in UTC on the hour until 19:00 there.
The control's last hour is 18:00.
"""

from datetime import datetime, timedelta

from lab import CONTROL, Cluster, verdict, write

FIRST, LAST, HOURS = "2026-01-01", "2026-01-10", 11 if CONTROL else 12
rows = "patient_id,visit_date\n"
for day in range(1, 11):
    rows += "".join(f"{patient},2026-01-{day:02}T00:00:00-05:00\n" for patient in range(70))
    for patient in range(70, 100):
        rows += f"{patient},{(datetime(2026, 1, day, 13) + timedelta(hours=patient % HOURS)).isoformat()}Z\n"

cluster = Cluster(nodes=1, replicas=1)
cluster.create("visits", {}, day={"column": "visit_date", "zone": "America/New_York"})
load = ["load", "visits", write("visits.csv", rows), "--from", FIRST, "--to", LAST]
if cluster.cli(*load, check=False).returncode:
    cluster.cli(*load, "--midnight", "date")
sql = "SELECT visit_date, COUNT(*) FROM visits GROUP BY 1"
counts = [count for _, count in cluster.job(cluster.admin, "j", sql, FIRST, LAST, rho=1000)[1]["rows"]]
verdict(counts == [100] * 10, f"100 visits a day are stored as {counts}")
