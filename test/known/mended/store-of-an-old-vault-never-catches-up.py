"""A vault has three stores, and one of them answers one call in a hundred with 503 SlowDown. It misses a
few writes. In a young vault it is sound again within seconds. In one with four days of answers, at 30,000
jobs a day, it stays behind for as long as the errors last, and no erasure is ever complete. That breaks "it
gets the missing files" and "the old files leave within about a minute". After a year a catch-up needs
66,000 calls in a row to succeed, so even one error in 10,000 keeps it from ending. The old answers here are
stand-ins under the names that nodes give, and are never read.

Cause: at that rate of jobs each answer is a file of its own, for ever. For one missed write, trio.fill in
internal/vault/catchup.go lists every store twice, from the start. nameSetOf and forEachFileOf in copying.go
give up at the first page that fails, the S3 client repeats no call, and nothing remembers how far they got.

The control's vault has no old answers, and the same errors.
"""

# known: large

import bisect
import itertools
import json
import time
from typing import ClassVar

import history_kit
import lab
import s3_lab

OLD_ANSWERS = 0 if lab.CONTROL else 120_000


class Bucket(s3_lab.Bucket):
    """It lists its old answers without sorting them again."""

    old: ClassVar[list[str]] = []

    def listing(self, query):
        prefix, after = query.get("prefix", ""), query.get("continuation-token", "")
        start = bisect.bisect_right(self.old, max(after, prefix))
        some = [key for key in self.old[start : start + 1001] if key.startswith(prefix)]
        own, self.files = self.files, self.files | dict.fromkeys(some, (b"x" * 900, "0" * 32, 0))
        try:
            return super().listing(query)
        finally:
            self.files = own


buckets = [Bucket(lab.PORT + 90 + i) for i in range(3)]
cluster = history_kit.Cluster(flags=[word for bucket in buckets for word in ("--vault", bucket.url)])
cluster.create("v", {"age": {"type": "integer", "min": 0, "max": 110}})
rows = lab.write("v.csv", "patient_id,visit_date,age\nP1,2026-01-01,30\nP2,2026-01-02,40\n")
cluster.cli("load", "v", rows, "--from", "2026-01-01", "--to", "2026-01-07")
times = [int(time.time() * 1000) - 3_600_000 - 2880 * i for i in range(OLD_ANSWERS)]
Bucket.old = sorted(f"v/answers/1/{millis >> 15}/{millis}_{millis}_7_{millis:032x}" for millis in times)

buckets[2].before = lambda method, *_: (503, "SlowDown") if method == "PUT" else None
for number in range(3):
    cluster.decided_job(
        cluster.admin, f"j{number}", "SELECT COUNT(*) FROM v", "2026-01-01", "2026-01-07", rho="0.001"
    )
time.sleep(2)
calls, pages = itertools.count(1), []


def now_and_then(method, key, request):
    if not key and request.query.get("prefix") == "v/":
        pages.append(1)
    return (503, "SlowDown") if next(calls) % 100 == 0 else None


buckets[2].before = now_and_then
cluster.cli("erase", "v", "--patients", lab.write("erased.csv", "patient_id\nP2\n"))
began = time.time()
while (
    status := cluster.cli("erase", "v", "--status", check=False)
).returncode or not status.stdout.startswith("Complete"):
    if time.time() - began > 150:
        break
    time.sleep(1)
said = " ".join((status.stdout + status.stderr).split())[:200]
problems = json.loads(cluster.cli("status", "--json", check=False).stdout).get("problems")
lab.verdict(
    said.startswith("Complete"),
    f"after {time.time() - began:.0f} s and {len(pages)} pages of that store's listing: {said} "
    f"{str(problems)[:300]}",
)
