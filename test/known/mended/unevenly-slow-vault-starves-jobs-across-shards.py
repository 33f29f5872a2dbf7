"""Over a vault whose calls took 0.5 to 4.5 seconds, jobs across 26 shards waited for over five minutes.

Two narrow jobs a second keep the shards writing. Five jobs over a year fit a thousand times over. In the
control every call takes 4.5 s, so the vault is slower throughout.
"""

# known: large

import datetime
import random
import threading
import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, until, visits
from vault_steps import MinIO, attach

is_slow = False
url = MinIO().proxy(lambda *_: time.sleep(is_slow * (4.5 if CONTROL else random.uniform(0.5, 4.5))) or True)
cluster = Cluster(nodes=3, shards=26)
attach(cluster, url=url)
DAYS = [str(datetime.date(2024, 1, 1) + datetime.timedelta(n)) for n in range(730)]
visits(cluster, DAYS[0], DAYS[-1], cap={"rho": 10000})
ann, bob = cluster.user("ann"), cluster.user("bob")
assert cluster.decided_job(ann, "warm", COUNT, DAYS[0], DAYS[-1], rho=0.01)[0] == 200
took, said = {}, {}


def start(work, *args, **more):
    threading.Thread(target=work, args=args, kwargs=more, daemon=True).start()


def steady_traffic():
    for n in range(10**6):
        day = random.choice(DAYS)
        start(cluster.job, bob, f"narrow{n}", COUNT, day, day, n % 3, wait=0, rho=0.01)
        time.sleep(0.25)


def wide(n):
    began = time.time()
    while (reply := cluster.job(ann, f"wide{n}", COUNT, DAYS[0], DAYS[-1], n % 3, wait=20, rho=0.01))[
        0
    ] != 200:
        said[n] = (reply[1] or {}).get("reason", {}).get("code")
        time.sleep(1)
    took[n] = round(time.time() - began)


is_slow = True
start(steady_traffic)
for n in range(5):
    time.sleep(10)
    start(wide, n)
until(lambda: len(took) == 5, 310)
left = [said.get(n) for n in range(5) if n not in took]
verdict(
    not left, f"answers took {sorted(took.values())} s, and after over 310 s {len(left)} jobs wait: {left}"
)
