"""A hold stayed for over 30 seconds on a sound shard while its job's home had no majority, even with a vault.

Six nodes hold two shards. The followers of shard 0 are paused, and its leader is at once sent two jobs over
both. Shard 1 logs their holds, and must end them through the vault. Another job then spends some of that
budget. The followers wake up and commit the two charges, which the home must void. One of those jobs still
fits, and the other does not. The control ends the pause after the replies.
"""

# known: racy
# known: slow

import json
import signal
from concurrent.futures import ThreadPoolExecutor

from budget_steps import export, verify
from lab import CONTROL, Cluster, verdict, write
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, healthy, until
from two_shards import bound, set_up
from vault_steps import attach

cluster = Cluster(nodes=6, shards=2)
attach(cluster)
ann, home, other = set_up(cluster)
BOTH = (DAY_OF_SHARD_1, DAY_OF_SHARD_0)
# Other IDs wait for their claims first, by when the leader may have stepped down.
COSTS = {bound("large", *BOTH): 0.5, bound("small", *BOTH): 0.125}
replies = [cluster.decided_job(ann, "warm", COUNT, *BOTH, home[0], rho=0.25)]


def held() -> float:
    return float(balance(cluster, DAY_OF_SHARD_1, other[0])["held"])


assert replies[0][0] == 200
assert until(lambda: not held())
for node in home[1:]:
    cluster.signal(node, signal.SIGSTOP)
with ThreadPoolExecutor() as pool:
    for name, rho in COSTS.items():
        pool.submit(cluster.job, ann, name, COUNT, *BOTH, home[0], wait=1, rho=rho)
assert held() == sum(COSTS.values()), "the leader stepped down before it asked for the holds"
if CONTROL:
    for node in home[1:]:
        cluster.signal(node, signal.SIGCONT)
if not until(lambda: not held(), 28):
    verdict(False, f"rho {held():g} is still held on the sound shard")
replies.append(cluster.decided_job(ann, "narrow", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5))
for node in home[1:]:
    cluster.signal(node, signal.SIGCONT)
for name, rho in COSTS.items():
    replies.append(cluster.decided_job(ann, name, COUNT, *BOTH, other[0], wait=60, rho=rho))
healthy(cluster)
states = [reply["state"] for _, reply in replies]
spent = [float(balance(cluster, day)["spent"]) for day in BOTH] if until(lambda: not held()) else []
answers = write("answers.jsonl", "".join(json.dumps(reply) + "\n" for code, reply in replies if code == 200))
for code, said in verify(export(cluster, "export.jsonl"), "--answers", answers):
    if code:
        verdict(False, "the audit fails: " + said)
wanted = (["answered", "refused", "answered", "answered"], [0.875, 0.875])
if not CONTROL:
    wanted = (["answered", "answered", "refused", "answered"], [0.875, 0.375])
verdict((states, spent) == wanted, f"the holds ended, the jobs are {states}, and the days have spent {spent}")
