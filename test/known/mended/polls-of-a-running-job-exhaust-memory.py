"""One analyst's polls of a job that is charged and still running end a node of 4 GiB. The job reads 190 KiB
of views, and takes some seconds. 6,500 polls are within the analyst's 7,000 open requests, and each counts
as 32 KiB, but keeps the job's whole request, and then copies it into a receipt and a reply, all at the same
moment. That breaks "No one user holds up the rest", and the limit of "fewer with long bodies".

Cause: `Service.outcomeBy` in internal/server/pipeline/outcome.go counts a job's text only if its state is
Waiting, so the waits for a charged job (`Draw.Elsewhere`, and `Computation.Wait` in answer.go) are not
counted. `receiptFor` reserves nothing for the text either.

The control sends as many polls of the same job, with short views and short SQL.
"""

# known: large

import collections
import contextlib
import resource
import socket
import threading
import time

from lab import CONTROL, PORT, verdict
from limits_site import MemoryCap, Site, call, load_health, remark, save_long_views

MEMORY, POLLS = 4096, 6500
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
site = Site(memory_mib=MEMORY, cores=2)
load_health(site, 20000)
ada = site.user("ada")
cap = MemoryCap(site, MEMORY)
view = save_long_views(site, ada, 10 if CONTROL else 39000)
sql = (
    f"SELECT COUNT(DISTINCT patient_id) {remark(10 if CONTROL else 64000)} FROM {view} JOIN "
    f"generate_series(1, 5000) g(n) ON (age * n + cost::int) % 97 = 1"
)
job = {"sql": sql, "from": "2024-01-01", "to": "2026-12-31", "rho": 0.01}
threading.Thread(
    target=call, args=(site, "PUT", "/v1/jobs/slow?wait=200", ada, job, 0, 220), daemon=True
).start()
time.sleep(2)

polls = []
for _ in range(POLLS):
    with contextlib.suppress(OSError):
        link = socket.create_connection(("127.0.0.1", PORT + 2), 200)
        link.sendall(
            "GET /v1/jobs/slow?wait=180 HTTP/1.1\r\n"
            f"Host: ration\r\nAuthorization: Bearer {ada}\r\n\r\n".encode()
        )
        polls.append(link)
statuses = collections.Counter()
for link in polls:
    try:
        statuses[link.recv(12)[9:].decode() or "no reply"] += 1
    except OSError:
        statuses["no reply"] += 1
    link.close()
verdict(
    not cap.killed,
    f"{POLLS} polls of one running job got {dict(statuses)}, and a node of {MEMORY} MiB reached "
    f"{cap.peak} MiB",
)
