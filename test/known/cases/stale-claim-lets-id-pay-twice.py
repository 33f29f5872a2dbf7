"""After two separate outages, a healthy cluster charges a second request under an answered ID.

Six nodes hold four shards, and shard 2 has ann's index. Shard 1 claims an ID there, and crashes before it
logs the job. While the index is away, she uses the ID for a day of shard 3. When all is well again, she
repeats the first request. The control leaves out the first request's first try, and the crash.
"""

# known: racy
# known: slow

import signal
import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, charged, healthy, members, spend, visits

FIRST, SECOND = "2025-12-17", "2026-01-15"
cluster = Cluster(nodes=6, shards=4)
visits(cluster, FIRST, SECOND, cap={"rho": 10})
ann = cluster.user("ann")
healthy(cluster)
time.sleep(3)  # for the leaders to settle
_, home, index, _ = (members(shard) for shard in healthy(cluster)["shards"])
assert not set(home) & set(index)
leader, *followers = home
assert charged(spend(cluster, ann, "warm", FIRST, leader))

if not CONTROL:
    for node in followers:
        cluster.signal(node, signal.SIGSTOP)
    request = {"sql": COUNT, "from": FIRST, "to": FIRST, "reuse": False, "rho": 1}
    cluster.http("PUT", "/v1/jobs/report", ann, request, leader, timeout=0.5)
    for node in home:
        cluster.kill(node)
    for node in followers:
        cluster.start(node)
    time.sleep(5)  # they elect a leader whose log lacks the job
    cluster.start(leader)
    healthy(cluster)
assert cluster.http("GET", "/v1/jobs/report", ann)[0] == 404

for node in index[:2]:
    cluster.kill(node)
assert charged(spend(cluster, ann, "report", SECOND, leader))
for node in index[:2]:
    cluster.start(node)
healthy(cluster)
time.sleep(15)  # for the index to catch up

again = spend(cluster, ann, "report", FIRST, leader)
verdict(
    not charged(again),
    f"another request under the answered ID gets {again[0]}, and is charged {charged(again):g}",
)
