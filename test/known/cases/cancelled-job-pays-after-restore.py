"""A job that is cancelled during an outage of the vault waits again after a restore, and pays.

The control has no outage, so the vault hears of the cancellation.
"""

import shutil
from typing import Any

from lab import CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY, charged, folder, healthy, problems, until, visits

cluster = Cluster(nodes=1, replicas=1)
vault, away = TMP / "vault", TMP / "away"
cluster.cli("vault", "attach", vault.as_uri(), "--dir", cluster.dir, "--allowance", 0.05)
visits(cluster, unlock="paced")
ann = cluster.user("ann")
healthy(cluster)


def await_vault(weight: int) -> None:
    """The shard logs a change first, so that the lag in the status is not from before its last job."""
    cluster.cli("dataset", "policy", "visits", "--weight", f"admin={weight}")
    assert until(lambda: not healthy(cluster)["vault"]["lag_entries"])


def is_cancelled() -> bool:
    status, reply = cluster.http("DELETE", "/v1/jobs/large", ann)
    return status == 200 and reply["state"] == "cancelled"


def ended_job() -> tuple[int, Any] | None:
    job = cluster.http("GET", "/v1/jobs/large?wait=3", ann)
    return job if job[0] in (200, 410) else None


assert until(lambda: cluster.job(ann, "large", COUNT, DAY, DAY, wait=0, rho=0.8)[0] == 202)
await_vault(weight=2)
if not CONTROL:
    vault.rename(away)
assert until(is_cancelled)
if CONTROL:
    await_vault(weight=3)

cluster.kill(0)
assert until(lambda: problems(cluster) == "no status")
shutil.rmtree(folder(cluster, 0))
if not CONTROL:
    shutil.rmtree(vault, ignore_errors=True)  # whatever a write that was under way has left
    away.rename(vault)
cluster.start(0)
cluster.cli("restore", "--config", folder(cluster, 0, "config"), "--all", "--yes", "--wait", "2m")
healthy(cluster)

cluster.cli("dataset", "unlock", "visits", "--from", DAY, "--to", DAY, "--fraction", 1)
job = until(ended_job)
verdict(not charged(job), f"after the restore, the cancelled job is {job[1]['state']} for {charged(job)}")
