"""Two requests race for one self-chosen ID, with 12 shards. One is answered, and the other gets 409. Then
the loser's home goes down, within the 20 s before a sweep. While it is down, the list shows the paid job as
`unavailable`, though its home and index are up and GET gives its answer. If the job is on a later page, it
is listed twice.

Cause: Unlisted in internal/ledger/client/intents.go adds an intent if the index has no claim *for that
home*, even if it has one for another. List then drops the index's entry as a repeat.

In the control the second request is sent a second after the first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, Cluster, verdict
from steps import COUNT, healthy, members, visits
from vault_steps import attach

A, B = "2026-02-12", "2026-03-12"  # shards 0 and 1 of 12
c = Cluster(nodes=7, shards=12)
attach(c)
visits(c, A, B, cap={"rho": 100})
users = [c.user(f"u{n}") for n in range(3)]
homes = [members(shard) for shard in healthy(c)["shards"]]


def send(token, name, day):
    time.sleep(CONTROL and day == A)
    return c.job(token, name, COUNT, day, day, 6, rho=1)[0]


won = []
with ThreadPoolExecutor() as pool:
    for token in users:
        for name in (f"r{n}" for n in range(2 if CONTROL else 10)):
            if list(pool.map(send, [token] * 2, [name] * 2, (A, B))) == [409, 200]:
                won.append((token, name))
for node in homes[0][:2]:
    c.kill(node)
time.sleep(5)
states = []
for token in users:
    code, listed = c.http("GET", "/v1/jobs", token, node=6)
    for job in listed["jobs"] if code == 200 else []:
        if (token, job["id"]) in won and c.http("GET", "/v1/jobs/" + job["id"], token, node=6)[0] == 200:
            states.append(job["state"])
assert states
verdict(
    set(states) == {"answered"},
    f"of {len(states)} jobs that GET answers, the list calls {states.count('unavailable')} unavailable",
)
