"""A vault that goes back by 20 seconds loses a veto, and a day's cap is spent twice. No node is rolled back.

The followers of shard 0 are paused as it charges a job over both shards. The vault's folder is copied. Shard
1 vetoes the attempt, refunds its hold, and spends that budget on another job. The copy then replaces the
vault. Shard 1 notices. Shard 0 wakes up, takes its record for current, ships the charge and releases the
answer. The README says that a fresh copy causes only an outage, and that a rebuild then "loses nothing". That
breaks promise 1.

The control leaves the vault alone. Release 0.6.0 is right with the trigger.
"""

# known: racy
# known: slow

import json
import shutil
import signal
import time

from budget_steps import export, verify
from lab import CONTROL, TMP, Cluster, verdict, write
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, healthy, problems, until
from two_shards import set_up
from vault_steps import VAULT, attach, run

cluster = Cluster(nodes=6, shards=2)
attach(cluster)
ann, home, other = set_up(cluster)
BOTH = (DAY_OF_SHARD_1, DAY_OF_SHARD_0)
replies = [cluster.decided_job(ann, "warm", COUNT, *BOTH, home[0], rho=0.125)]


def held() -> float:
    return float(balance(cluster, DAY_OF_SHARD_1, other[0])["held"])


assert replies[0][0] == 200
assert until(lambda: not held())
time.sleep(3)
for node in home[1:]:
    cluster.signal(node, signal.SIGSTOP)
cluster.job(ann, "both", COUNT, *BOTH, home[0], wait=1, rho=0.75)
assert held() == 0.75, "the leader stepped down before it asked for the hold"
shutil.copytree(VAULT, TMP / "backup")
until(lambda: not held(), 28)
replies.append(cluster.job(ann, "narrow", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.75))
if not CONTROL:
    VAULT.rename(TMP / "lost")
    (TMP / "backup").rename(VAULT)
time.sleep(10)
print("before the home is back:", problems(cluster, other[0]))
for node in home[1:]:
    cluster.signal(node, signal.SIGCONT)
replies.append(cluster.decided_job(ann, "both", COUNT, *BOTH, home[0], wait=20, rho=0.75, seconds=40))
print("after:", problems(cluster, other[0]))
if not CONTROL:
    shutil.rmtree(VAULT, ignore_errors=True)
    VAULT.mkdir(exist_ok=True)
    done = run(cluster, "vault", "rebuild", "--lost", "--on-own-disk")
    print("rebuild:", done.returncode, done.stderr[-300:])
healthy(cluster)
replies.append(cluster.decided_job(ann, "both", COUNT, *BOTH, home[0], wait=20, rho=0.75))
answered = {reply["id"]: reply for code, reply in replies if code == 200}
print([(code, reply.get("state")) for code, reply in replies])
released = sum(float(reply["charged"]) for reply in answered.values())
answers = write("answers.jsonl", "".join(json.dumps(reply) + "\n" for reply in answered.values()))
for code, said in verify(export(cluster, "export.jsonl"), "--answers", answers):
    print("verifier:", code, said[-400:])
spent = balance(cluster, DAY_OF_SHARD_1)["spent"]
verdict(
    released <= 1,
    f"answers worth rho {released} are out on a day with a cap of 1, and its ledger has {spent}",
)
