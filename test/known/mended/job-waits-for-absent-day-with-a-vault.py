"""A job that fitted didn't run while every copy of its day was down, although the vault had the rows.

The dataset's stated size is too large for copies on the shard's nodes. Of seven nodes, the three that hold
one bucket are killed. A count and a cohort query must then run by themselves, and be right. The control
leaves one copy up.
"""

# known: racy
# known: slow

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, kill_copies_of_a_bucket, visits
from vault_steps import attach

COHORT = "SELECT COUNT(*) FROM (SELECT patient_id FROM visits GROUP BY 1 HAVING MAX(age) > 20) AS older"
cluster = Cluster(nodes=7)
attach(cluster)
visits(cluster, "2023-01-01", DAY, size={"patients": 1000, "rows": 200_000_000}, cap={"rho": 1_000_000})
ann = cluster.user("ann")
_, up = kill_copies_of_a_bucket(cluster, spared=int(CONTROL))
for name, sql in {"count": COUNT, "cohort": COHORT}.items():
    code, job = cluster.decided_job(ann, name, sql, "2023-01-01", "2023-12-31", up, wait=100, rho=100_000)
    if code != 200 or round(job["rows"][0][0]) != 365:
        verdict(False, f"the {name} got {code}: {job}")
verdict(True, "both jobs ran, and counted every row")
