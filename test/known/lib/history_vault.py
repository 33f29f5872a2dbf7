"""A ledger that is large for its few jobs, beside an S3 bucket in memory."""

import base64
import itertools
import os
import signal
import subprocess
import time

import history_kit
import lab
import s3_lab


def cluster_with(bucket, attached=True):
    cluster = history_kit.Cluster(flags=["--vault", bucket.url] if attached else [])
    cluster.create("v", {"age": {"type": "integer", "min": 0, "max": 110}})
    rows = lab.write("v.csv", "patient_id,visit_date,age\nP1,2026-01-01,30\n")
    cluster.cli("load", "v", rows, "--from", "2026-01-01", "--to", "2026-01-07")
    return cluster


def grow_ledger(cluster, megabytes, seconds=100):
    """Each job has a comment of 60 kB, and so adds as much to the ledger as 180 jobs of the standard mix."""

    def job(number):
        sql = f"SELECT COUNT(*) FROM v /* {base64.b85encode(os.urandom(48000)).decode().replace('*', 'x')} */"
        body = {"sql": sql, "from": "2026-01-01", "to": "2026-01-07", "rho": "0.001", "reuse": False}
        return "PUT", f"/v1/jobs/old-{time.time_ns()}-{number}?wait=5", cluster.admin, body

    return history_kit.send(
        [node["url"] for node in cluster.nodes], map(job, range(megabytes * 17)), 12, seconds
    )


def ask(cluster, name, seconds):
    """Sends a job until it is answered. Returns whether it was, and the reason of its last reply."""
    deadline, reason = time.time() + seconds, None
    while time.time() < deadline:
        status, reply = cluster.job(
            cluster.admin, name, "SELECT COUNT(*) FROM v", "2026-01-01", "2026-01-07", wait=2, rho="0.001"
        )
        if status == 200:
            return True, None
        reason = (status, reply.get("reason", {}).get("code")) if isinstance(reply, dict) else reason
        time.sleep(0.1)
    return False, reason


def size(bucket: s3_lab.Bucket, part=""):
    with bucket.lock:
        return sum(len(file[0]) for key, file in bucket.files.items() if part in key)


def limit(bucket, room, fail_every=0):
    """Gives a bucket a quota, which the last write that fits may pass. One large write in so many fails."""
    writes = itertools.count(1)

    def before(method, key, request):
        if method != "PUT":
            return None
        if fail_every and int(request.headers["Content-Length"]) > 2 << 20 and next(writes) % fail_every == 0:
            return 503, "SlowDown"
        return (507, "XMinioStorageFull") if size(bucket) >= room else None

    bucket.before = before


def upgrade_on_a_full_bucket(is_filled=True, meanwhile=lambda cluster: None):
    """The previous release fills a bucket with failed snapshots. Says if this one then serves."""
    room = 400 << 20
    present, lab.BIN = lab.BIN, os.environ["RATION_PREVIOUS_BIN"]
    bucket = s3_lab.Bucket(lab.PORT + 90)
    cluster = cluster_with(bucket)
    limit(bucket, room, 6 if is_filled else 0)
    grow_ledger(cluster, 40)
    deadline = time.time() + 120
    while is_filled and size(bucket) < room:
        if time.time() > deadline:
            raise RuntimeError("the vault has not filled")
        time.sleep(1)
    limit(bucket, room)
    ask(cluster, "meanwhile", 5)
    for node in range(3):
        cluster.signal(node, signal.SIGTERM)
    while any(cluster.memory(node) for node in range(3)) and time.time() < deadline + 60:
        time.sleep(0.1)

    full, began, cluster.binary = size(bucket), time.time(), present
    cluster.restart(0, 1, 2, wait=False)
    meanwhile(cluster)
    answered, reason = ask(cluster, "afterwards", 120)
    waited = time.time() - began
    command = [present, "vault", "drill", "--config", cluster.dir / "config/node1"]
    drill = subprocess.run(command, capture_output=True, text=True)
    return (
        answered and drill.returncode == 0,
        f"the bucket went from {full >> 20} to {size(bucket) >> 20} MB; after {waited:.0f} s a job "
        f"was {'answered' if answered else f'not answered: {reason}'}, and the drill said "
        f"{(drill.stdout + drill.stderr)[-200:]!r}",
    )
