"""With the default allowance, a sliced job that fits waits for as long as the vault is out of reach.

Each job asks about another age at 0.3 of the cap, so together they use little more than 0.3 of it.
In an outage each counts whole against the day's ceiling, and the fourth waits, uncharged. The case
sees it run by itself once the vault is back. The control has no outage.
"""

from lab import CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY, charged, healthy, until, visits

cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
vault, away = TMP / "vault", TMP / "away"
cluster.cli("vault", "attach", f"file://{vault}", "--dir", cluster.dir)
healthy(cluster)

if not CONTROL:
    vault.rename(away)
    assert until(lambda: cluster.http("GET", "/v1/status")[1]["vault"]["outage_seconds"] >= 5)
for age in range(30, 34):
    code, job = cluster.job(ann, f"age-{age}", f"{COUNT} WHERE age = {age}", DAY, DAY, rho=0.3, patience=900)
if code == 200:
    verdict(True, "all four jobs ran")
assert (code, job["reason"]["code"]) == (202, "vault_unreachable"), job
away.rename(vault)
assert until(lambda: charged(cluster.http("GET", "/v1/jobs/age-33", ann)))
verdict(False, "a job that fits waited until the vault was back")
