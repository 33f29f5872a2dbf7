"""A job with a self-chosen ID is paid while its analyst's index is down. Then its home goes down, and the
index returns. Another request under that ID gets 503, and leaves a claim with no job at the index. The list
then omitted the paid job. In the control no other request is sent.
"""

# known: slow

import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, healthy, members, until, visits
from vault_steps import attach

A, B = "2026-02-12", "2026-03-12"  # shards 0 and 1 of 3
c = Cluster(nodes=9, shards=3)
attach(c)
visits(c, A, B, cap={"rho": 100})
users = [c.user(f"u{n}") for n in range(3)]  # one has its index on shard 1
home, index, _ = (members(shard) for shard in healthy(c)["shards"])
assert not set(home) & set(index)
door = home[2]
for node in index[:2]:
    c.kill(node)
time.sleep(3)
for token in users:
    assert c.decided_job(token, "report", COUNT, A, A, door, rho=1)[0] == 200
for node in home[:2]:
    c.kill(node)
for node in index[:2]:
    c.start(node)


def lists():
    replies = [c.http("GET", "/v1/jobs", token, node=door) for token in users]
    return [[job["id"] for job in listed["jobs"] or []] for code, listed in replies if code == 200]


assert until(lambda: len(lists()) == 2)  # the third's index is the home
for token in [] if CONTROL else users:
    assert c.job(token, "report", COUNT, B, B, node=door, wait=2, rho=1)[0] in (409, 503)
verdict(until(lambda: lists() == [["report"]] * 2), f"the lists have {lists()}")
