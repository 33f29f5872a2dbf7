"""A ledger that is large for its few jobs, beside an S3 bucket in memory."""

import base64
import os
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
