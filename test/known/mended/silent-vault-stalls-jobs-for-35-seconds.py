"""A vault of one store has the allowance `unlocked`, and its MinIO is paused. The manual says that jobs
stall for about 9 seconds before they use the allowance. They stall for about 36 seconds.

Cause: watchForOutage in internal/shipping/outage.go allows the allowance only once a call has returned a
failure. A swap is given up after 5 s, but Reading.replace in record.go then reads the record within the
same call, and a read has the 30 s of readTimeout in internal/server/restore/files.go. The node's own check
has failed after 4 s, but only a leader that has yet to read its record heeds that.

In the control, MinIO is killed, so that calls fail at once.
"""

# known: large

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lab import BIN, CONTROL, PORT, TMP, spawn, verdict
from record_site import request
from upgrade_site import Site, days, schema, until

os.environ.update(
    AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="testtest", AWS_EC2_METADATA_DISABLED="true"
)
os.environ.update(
    MINIO_ROOT_USER="test", MINIO_ROOT_PASSWORD="testtest", MINIO_BROWSER="off", MINIO_UPDATE="off"
)
(TMP / "store/vault").mkdir(parents=True)
minio = spawn(["minio", "server", "--quiet", "--address", f"127.0.0.1:{PORT + 90}", TMP / "store"])
assert until(lambda: request(PORT + 90, "GET", "/minio/health/cluster")[0] == 200)
url = f"s3://vault/v?endpoint=http://127.0.0.1:{PORT + 90}&region=local"
site = Site(BIN, 3, "--vault", url, "--allowance", "unlocked", "--shards", 2)
site.healthy()
DAYS = days("2026-01-01", 100)
site.create(schema({"age": {"type": "integer", "min": 0, "max": 110}}))
site.load("visits", "patient_id,visit_date,age", [("P1", day, 30) for day in DAYS], DAYS[0], DAYS[-1])
site.exact("SELECT COUNT(*) FROM visits", DAYS[0], DAYS[-1])
time.sleep(12)

minio.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
began = time.time()


def ask(name, last):
    until(
        lambda: (
            site.job(name, "SELECT COUNT(*) FROM visits", DAYS[0], last, wait=3, seconds=0, rho=1)[0] == 200
        ),
        90,
    )
    return time.time() - began


with ThreadPoolExecutor() as pool:
    narrow, wide = pool.map(ask, ("one-day", "two-shards"), (DAYS[0], DAYS[-1]))
verdict(
    max(narrow, wide) < 15,
    f"a job on one day was answered after {narrow:.0f} s, and one on two shards after {wide:.0f} s",
)
