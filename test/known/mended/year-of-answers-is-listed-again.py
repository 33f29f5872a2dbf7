"""A vault of three stores has a year of answers, at 30,000 jobs a day, and its third store fails one call in
a hundred. That store returns from ten seconds away, and then a node crashes. Neither may have the stores
list their old answers, which takes 11,000 pages each. Those answers are only names here, and are never read.

The control's vault has no old answers.
"""

# known: large

import bisect
import itertools
import time

import history_kit
import lab
import s3_lab

ANSWERS, PATIENCE = 0 if lab.CONTROL else 11_000_000, 150
NEWEST, GAP_MILLIS = int(time.time() * 1000), 2880
pages, seen = [], []


def old_name(number):
    millis = NEWEST - GAP_MILLIS * (ANSWERS - number)
    return f"v/answers/1/{millis >> 15}/{millis}_{millis}_7_{millis:032x}"


class Bucket(s3_lab.Bucket):
    has_old = False

    def listing(self, query):
        prefix, after = query.get("prefix", ""), query.get("continuation-token", "")
        pages.append(prefix)
        start = bisect.bisect_right(range(ANSWERS), max(after, prefix), key=old_name)
        some = map(old_name, range(start, min(ANSWERS, start + 1001)) if self.has_old else [])
        old = itertools.takewhile(lambda name: name.startswith(prefix), some)
        own, self.files = self.files, self.files | dict.fromkeys(old, (b"x", "0", 0))
        try:
            return super().listing(query)
        finally:
            self.files = own


def measure(what):
    """Waits for two seconds of health, and returns the pages of answers that were listed."""
    began, first_page, sound_since = time.time(), len(pages), None
    while time.time() - began < PATIENCE and (not sound_since or time.time() - sound_since < 2):
        sound_since = (sound_since or time.time()) if cluster.status().get("healthy") else None
        time.sleep(0.2)
    outcome = f"sound after {sound_since - began:.1f} s" if sound_since else f"not sound after {PATIENCE} s"
    of_answers = sum(prefix.startswith("v/answers") or prefix == "v/" for prefix in pages[first_page:])
    seen.append(f"{what}: {outcome}, with {of_answers} of {len(pages) - first_page} pages for answers")
    return of_answers


buckets = [Bucket(lab.PORT + 90 + i) for i in range(3)]
cluster = history_kit.Cluster(flags=[word for bucket in buckets for word in ("--vault", bucket.url)])
cluster.create("v", {"age": {"type": "integer", "min": 0, "max": 110}})
rows = lab.write("v.csv", "patient_id,visit_date,age\nP1,2026-01-01,30\n")
cluster.cli("load", "v", rows, "--from", "2026-01-01", "--to", "2026-01-07")
measure("new")
Bucket.has_old, calls = True, itertools.count(1)

buckets[2].before = lambda *_: (503, "ServiceUnavailable")
for number in range(10):
    cluster.decided_job(
        cluster.admin, f"j{number}", "SELECT COUNT(*) FROM v", "2026-01-01", "2026-01-07", rho="0.001"
    )
    time.sleep(1)
buckets[2].before = lambda *_: (503, "SlowDown") if next(calls) % 100 == 0 else None
listed = measure("the store's return")
cluster.restart(0, wait=False)
time.sleep(2)
listed += measure("the crash")
lab.verdict(listed < 3000 and "not sound" not in str(seen), "; ".join(seen[1:]))
