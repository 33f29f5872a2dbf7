#!/usr/bin/env python3
# known: racy
# known: slow
"""The time of a distinct count grows with the square of the rows, once they outgrow a node's memory.

Each pass holds one share of the patients and reads every row. A small node stands in for a large dataset.
"""

import re
import signal
import time
from pathlib import Path

from lab import Cluster, verdict, write

DAYS, ROWS = 24, 500_000
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}})
for day in range(1, DAYS + 1):
    date = f"2020-01-{day:02d}"
    rows = "".join(f"{day * ROWS + i},{date},30\n" for i in range(ROWS))
    c.cli(
        "load", "visits", write("v.csv", "patient_id,visit_date,age\n" + rows), "--from", date, "--to", date
    )

c.up.send_signal(signal.SIGTERM)
c.up.wait(60)
command = c.nodes[0]["command"]
config = Path(command[command.index("--config") + 1]) / "node.yaml"
config.write_text(
    re.sub(r"(?m)^(block_)?memory_mib:.*\n", "", config.read_text())
    + "memory_mib: 32\nblock_memory_mib: 512\n"
)
c.start(0)
c.cli("status", "--wait", "60s")


def per_row(days: int) -> float:
    """The least of a few times, in nanoseconds."""
    times = []
    for i in range(3):
        began = time.perf_counter()
        sql = "SELECT COUNT(DISTINCT patient_id) FROM visits"
        status, reply = c.job(
            c.admin, f"j{days}-{i}", sql, "2020-01-01", f"2020-01-{days:02d}", rho=1, wait=120
        )
        assert status == 200, reply
        times.append(time.perf_counter() - began)
    return min(times) / (days * ROWS) * 1e9


few, many = per_row(2), per_row(DAYS)
verdict(many < 2 * few, f"a row takes {few:.0f} ns over 2 days, and {many:.0f} ns over {DAYS}")
