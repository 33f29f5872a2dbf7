# known: slow
# known: racy
"""After a wrong clock has been put right, a job expires long before its patience, though its token is valid.

Promise: L21 (a job never expires before its patience, whatever the clocks do), and the threat model: "No
promise about spend or patience rests on" a clock. O14 lets a wrong clock cancel a job whose token has expired
by it, but here no clock ever shows that.

Trigger: one ordinary fault. Ann's token lasts 12 hours. The leader's clock is almost that far ahead for the
moment in which she sends a job with a day's patience. To be quick, the case leaves 15 seconds between the
two. A clock 8 hours ahead would leave 4 hours.

Cause: Shard.enqueue (internal/ledger/state/waiting.go) cuts the patience, once and for good, to the token's
end less the leader's time of day. When that runs out, Shard.end (decide.go) finds the token valid, and stores
the job as expired.

The case moves only the node's own clock, by redirecting clock_gettime in that process's vDSO, so it needs
x86-64 and ptrace.

The control leaves the clock alone.
"""

import ctypes
import json
import os
import re
import struct
import time
from pathlib import Path

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, healthy, visits

libc = ctypes.CDLL(None)
libc.ptrace.argtypes, libc.ptrace.restype = [ctypes.c_long] * 4, ctypes.c_long
PEEK, POKE, DETACH, SEIZE, INTERRUPT, ALL_CHILDREN = 1, 4, 17, 0x4206, 0x4207, 0x40000000


def vdso(pid):
    return [
        int(end, 16)
        for end in re.search(r"(\w+)-(\w+) .*\[vdso\]", Path(f"/proc/{pid}/maps").read_text()).groups()
    ]


def set_clock_ahead(pid, seconds):
    """Moves the time of day of one child process, and not its monotonic clock."""
    start, end = vdso(pid)
    own = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    entry, stub = start + own - vdso(os.getpid())[0], end - 64
    # The system call. Then, for CLOCK_REALTIME, add the number that follows the code.
    code = bytes.fromhex("b8e40000000f0585ff750a488b0d0e00000048010ec3").ljust(32, b"\x90") + struct.pack(
        "<q", seconds
    )
    assert libc.ptrace(SEIZE, pid, 0, 0) == 0
    assert libc.ptrace(INTERRUPT, pid, 0, 0) == 0
    status = os.waitpid(pid, ALL_CHILDREN)[1]
    jump = (
        b"\xe9"
        + struct.pack("<i", stub - entry - 5)
        + struct.pack("<q", libc.ptrace(PEEK, pid, entry, 0))[5:]
    )
    for at, data in ((stub, code), (entry, jump)):
        for i, (word,) in enumerate(struct.iter_unpack("<q", data)):
            assert libc.ptrace(POKE, pid, at + 8 * i, word) == 0
    libc.ptrace(DETACH, pid, 0, 0 if status >> 16 else status >> 8 & 255)


c = Cluster(nodes=1, replicas=1)
c.kill(0)
c.start(0)  # as a child of this process
healthy(c)
visits(c, unlock="paced")
ann = json.loads(c.cli("user", "add", "ann", "--role", "analyst", "--expires", "12h", "--json").stdout)[
    "token"
]
if not CONTROL:
    set_clock_ahead(c.nodes[0]["pid"], 12 * 3600 - 15)
began = time.time()
reply = c.decided_job(ann, "waits", COUNT, DAY, DAY, wait=0, rho=0.9, patience=86400)
assert reply[0] == 202, reply
if not CONTROL:
    set_clock_ahead(c.nodes[0]["pid"], 0)

code, job = c.http("GET", "/v1/jobs/waits?wait=25", ann, timeout=60)
assert code in (200, 202, 410), job
verdict(
    job["state"] != "expired",
    f"after {time.time() - began:.0f} of its 86,400 seconds of patience, "
    f"the job is {job['state']}: {job.get('reason')}",
)
