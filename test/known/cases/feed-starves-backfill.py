#!/usr/bin/env python3
# known: racy
# known: slow
"""Under days_per_year, a long load can't finish beside a feed that loads more often than it takes.

Any commit spoils every load in progress. The backfill gives up after 100 of them, and says to pause the feed.
"""

import threading

from lab import TMP, Cluster, verdict

c = Cluster()
OLD, LATE, SCHEMA, TODAY = TMP / "old.parquet", TMP / "late.csv", TMP / "visits.yaml", "2025-12-01"
c.cli("synth", "--from", "2023-01-01", "--days", 1000, "--rows", 3_000_000, "--out", OLD, "--schema", SCHEMA)
c.cli("synth", "--from", TODAY, "--days", 1, "--rows", 100, "--out", LATE)
c.cli("dataset", "create", SCHEMA)
done = threading.Event()


def feed() -> None:
    while not done.wait(0.2):
        c.cli("load", "visits", LATE, "--from", TODAY, "--to", TODAY, "--append", check=False)


feeder = threading.Thread(target=feed)
feeder.start()
try:
    backfill = c.cli("load", "visits", OLD, "--from", "2023-01-01", "--to", "2025-09-26", check=False)
finally:
    done.set()
    feeder.join()
verdict(backfill.returncode == 0, f"the backfill exited {backfill.returncode}: {backfill.stderr.strip()}")
