"""A job that was quoted as free pays, if a load of its days ends between the quote and the job.

These are the requests of the console's Run. The control has no load between them.
"""

from lab import CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY, until, visits

cluster = Cluster(nodes=1, replicas=1)
visits(cluster)
ann = cluster.user("ann")
request = {"sql": COUNT, "from": DAY, "to": DAY, "rho": 0.01}


def answer(name: str) -> float:
    def sent() -> list[float]:
        code, job = cluster.http("PUT", f"/v1/jobs/{name}?wait=5", ann, request)
        return [float(job["charged"])] if code == 200 else []

    return float(until(sent)[0])


answer("first")
assert until(lambda: cluster.http("POST", "/v1/quote", ann, request)[1].get("reused"))
if not CONTROL:
    cluster.cli("load", "visits", TMP / "visits.csv", "--from", DAY, "--to", DAY)
charge = answer("second")
verdict(not charge, f"the job that was quoted as free is charged {charge}")
