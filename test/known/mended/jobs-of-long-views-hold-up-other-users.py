"""One analyst sends many short jobs that read long views, and another analyst's one-week counts then wait
for up to tens of seconds, where they take 10 ms. The shard can lose its leader too. Each such job puts up
to 1.2 MB into the ledger, since it carries its views as JSON, but is admitted as a request of 23 bytes.
That breaks "No one user holds up the rest", and the share of 8 MiB stored a second.

Cause: `Service.submit` in internal/server/pipeline/submit.go weighs a job's place in the window, and
`Request.Receiving` its pace, by the SQL that was sent. Nothing weighs it again once `resolve` has added the
definitions.

The control sends the same jobs, of short views.
"""

# known: large

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, verdict
from limits_site import Site, call, save_long_views

NODES, AT_ONCE, SECONDS = 5, 1000, 20
site = Site(nodes=NODES, shards=4, memory_mib=2048)
site.small_visits()
ada, bob = site.user("ada"), site.user("bob")
view = save_long_views(site, ada, 10 if CONTROL else 39000, letters="\x01")
sql = f"SELECT COUNT(*) FROM {view}"


def job(token: str, name: str, sql: str, node: int) -> tuple[float, int]:
    body, began = (
        {"sql": sql, "from": "2026-12-01", "to": "2026-12-07", "rho": 0.001, "reuse": False},
        time.time(),
    )
    status, _ = call(site, "PUT", f"/v1/jobs/{name}?wait=20", token, body, node % NODES, timeout=90)
    return time.time() - began, status


def steady() -> None:
    while not done.wait(0.1):
        waits.append(job(bob, f"steady{len(waits)}", "SELECT COUNT(*) FROM visits", len(waits)))


job(bob, "first", "SELECT COUNT(*) FROM visits", 0)
waits, done, end = [], threading.Event(), time.time() + SECONDS
(other := threading.Thread(target=steady)).start()
with ThreadPoolExecutor(AT_ONCE) as pool:
    flood = collections.Counter(
        pool.map(lambda n: job(ada, f"job{n}", sql, n)[1] if time.time() < end else None, range(6000))
    )
done.set()
other.join()
flood.pop(None, 0)
verdict(
    max(waits)[0] < 4 and all(status == 200 for _, status in waits),
    f"beside one analyst's jobs, which got {dict(flood)}, the slowest of another's {len(waits)} "
    f"counts took {max(waits)[0]:.1f} s",
)
