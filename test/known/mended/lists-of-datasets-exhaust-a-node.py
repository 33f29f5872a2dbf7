"""A cluster has 60 datasets, each with the code lists of `ration synth health`. When 15 analysts list the
datasets at once, as the console does when it opens, a node of 4 GiB runs out of memory. Each reply has
every dataset's whole schema, with all codes and lookups, which is 130 MiB, and admission counts it as 1 MiB
until it has been built. That breaks the limit on "results being built or sent", and the rule that a node
keeps within `memory_mib`.

Cause: `listDatasets` in internal/server/httpapi/datasets.go returns every schema in full, and `handleJSON`
in route.go encodes it under `Controller.Read` (internal/admission/turn.go), which reserves a fixed
`readBytes` for up to 15 at once.

The control sends as many lists, one at a time.
"""

# known: large

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException

from lab import BIN, CONTROL, PORT, TMP, verdict, write
from limits_site import MemoryCap, Site, mib

MEMORY, DATASETS, ANALYSTS = 4096, 60, 15
site = Site(nodes=1, replicas=1, memory_mib=MEMORY)
subprocess.run(
    [
        BIN,
        *["synth", "health", "--from", "2026-01-01", "--days", "30", "--patients", "10", "--out"],
        TMP / "health",
    ],
    check=True,
    capture_output=True,
)
schema = (TMP / "health/health.yaml").read_text()
for n in range(DATASETS):
    site.cli("dataset", "create", write("health/one.yaml", schema.replace("name: health", f"name: site{n}")))
tokens = [site.user(f"analyst{n}") for n in range(ANALYSTS)]
before, cap = mib(site, 0), MemoryCap(site, MEMORY)


def list_datasets(token: str) -> tuple[int, int]:
    link = HTTPConnection("127.0.0.1", PORT, timeout=120)
    try:
        link.request("GET", "/v1/datasets", headers={"Authorization": "Bearer " + token})
        reply = link.getresponse()
        return reply.status, sum(map(len, iter(lambda: reply.read(1 << 20), b"")))
    except (OSError, HTTPException):
        return 0, 0


replies, began = [], time.time()
with ThreadPoolExecutor(1 if CONTROL else ANALYSTS) as pool:
    for _ in range(3):
        replies += [] if cap.killed else pool.map(list_datasets, tokens)
verdict(
    not cap.killed,
    f"lists of up to {max(size for _, size in replies) >> 20} MiB got "
    f"{sorted({status for status, _ in replies})} (0 is no reply) "
    f"in {time.time() - began:.0f} s, and the node of {MEMORY} MiB went from {before} to {cap.peak} MiB",
)
