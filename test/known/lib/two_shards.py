"""Ann's jobs on two shards that share no node, of which shard 0 has her index."""

import hashlib
from typing import Any

from lab import CONTROL, Cluster
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, charged, healthy, members, spend, until, visits


def bound(name: str, first: str, last: str) -> str:
    """An ID that is bound to the count of those days, as a client's is."""
    return f"{name}-binds-" + hashlib.sha256(f"{first}\n{last}\n{COUNT}".encode()).hexdigest()[:16]


def set_up(cluster: Cluster, **schema: Any) -> tuple[str, list[int], list[int]]:
    """Loads a day of each shard. Returns ann's token, and the nodes of each, with its leader first."""
    visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0, **schema)
    ann = cluster.user("ann")
    index, other = (members(shard) for shard in healthy(cluster)["shards"])
    assert not set(index) & set(other)
    return ann, index, other


def ask_shard_1(cluster: Cluster, ann: str, name: str, node: int, **more: Any) -> tuple[int, Any]:
    return cluster.decided_job(ann, name, COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, node, rho=0.5, **more)


def pay_and_change_sides(cluster: Cluster, ann: str, index: list[int], other: list[int]) -> None:
    """The ID "report" pays on shard 0 while shard 1 is down. Then only shard 1 is up, and serves a new ID."""
    for node in other:
        cluster.kill(node)
    assert charged(spend(cluster, ann, "report", DAY_OF_SHARD_0, index[0])) == 1
    for node in index:
        cluster.kill(node)
    for node in other:
        cluster.start(node)
    new = ask_shard_1(cluster, ann, "new", other[0], wait=30)
    assert new[0] == 200, new


def send_id_again(cluster: Cluster, ann: str, index: list[int], node: int, mend: Any) -> tuple[bool, str]:
    """Sends "report" for shard 1's day, before and after all is mended. Says if it paid only once."""
    again = cluster.job(ann, "report", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, node, rho=0.5, wait=30)
    metrics = cluster.http("GET", "/metrics", node=node)[1]
    outage = [line for line in str(metrics).splitlines() if line.startswith("ration_vault_outage_seconds")]
    mend()
    for down in index:
        cluster.start(down)
    first = spend(cluster, ann, "report", DAY_OF_SHARD_0, index[0])
    second = ask_shard_1(cluster, ann, "report", node)
    return (
        again[0] in (409, 503) and second[0] == 409,
        f"the same ID for another day gets {again[0]} ({outage})."
        f" Afterwards its requests have paid {charged(first)} and {charged(second)}",
    )


def list_job_paid_without_its_index(cluster: Cluster, name: str) -> tuple[bool, str]:
    """The job pays while its index has no majority, but for the control. Says if the index alone lists it."""
    ann, index, home = set_up(cluster)
    away = [] if CONTROL else index[:2]
    for node in away:
        cluster.kill(node)
    assert charged(spend(cluster, ann, name, DAY_OF_SHARD_1, home[0])) == 1
    for node in home[:2]:
        cluster.kill(node)
    for node in away:
        cluster.start(node)

    def listing() -> Any:
        code, reply = cluster.http("GET", "/v1/jobs", ann, node=index[2])
        return code == 200 and reply

    page = until(listing)
    return any(job["id"] == name for job in page["jobs"]), f"ann has paid for a job, and her list is {page}"
