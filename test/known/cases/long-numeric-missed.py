"""A long numeric inside POWER is rounded across a boundary, and the query is not refused.

The one row has the age 30, so the condition is true in PostgreSQL. The control has a short constant.
"""

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, until, visits

cluster = Cluster(nodes=1, replicas=1)
visits(cluster, cap={"rho": 1000000})
ann = cluster.user("ann")
sql = f"{COUNT} WHERE POWER(age * 0.{'3' * (6 if CONTROL else 20)}, 2) < 100"
code, job = until(
    lambda: (reply := cluster.job(ann, "job", sql, DAY, DAY, rho=1000))[0] in (200, 400) and reply
)
verdict(code == 400 or job["rows"] == [[1]], f"the job gets {code}, and counts {job.get('rows')} of one row")
