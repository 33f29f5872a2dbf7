"""A steward runs `ration dataset lanes`, which fails and changes nothing. New jobs that arrive just as it
closes the dataset are cancelled for good, with 410 and the false reason that "its token was revoked or
expired, or its analyst lost access". A retry of that ID gets 410 too. The manual says that new jobs get 503
while the command runs, and that a job is cancelled only on request or for a stated reason. The same happens
during a payment that succeeds.

Cause: hasLapsed in internal/ledger/state/decide.go takes a closed dataset for retired days, so the job is
cancelled. The guard against that, wouldCancelInDoubt in internal/ledger/leader/attempt.go, covers only
waiting jobs, and not one whose node checked it just before the closing.

The control gives `--dry-run`. In both, the payment would fail because a file of other days is lost.
"""

# known: large
# known: needs 0.5.0

import os
import threading
import time

from lab import CONTROL, verdict
from operator_site import Operated
from upgrade_site import days, schema, until

site = Operated(os.environ["RATION_PREVIOUS_BIN"], 3, "--shards", 2)
site.healthy()
site.create(schema({"age": {"type": "integer", "min": 0, "max": 110}}))
OLD, NEW = "2025-06-02", days("2025-12-16", 4)  # the new days are on both shards


def load(loaded: list[str]) -> str:
    """Returns the name of a file of rows."""
    site.load(
        "visits",
        "patient_id,visit_date,age",
        [(n, day, 30) for day in loaded for n in range(1, 101)],
        loaded[0],
        loaded[-1],
    )
    time.sleep(3)
    site.healthy()
    return max((site.data(1) / "blocks").glob("*.segment"), key=lambda file: file.stat().st_size).name


lost = load([OLD])
load(NEW)
token = site.user("ada")
site.kill_all()
for n in site.ids:
    (site.data(n) / "blocks" / lost).unlink()
    site.set(n, "replace_after", "10s")  # so that the release rises soon
site.cold_upgrade()
if not until(lambda: (site.status() or {}).get("release", 0) >= 6 and "is lost" in site.problems()):
    raise RuntimeError(site.problems())

replies, stop = [], threading.Event()


def analyst(number: int) -> None:
    while not stop.is_set():
        name = f"job-{number}-{time.time_ns()}"
        replies.append(
            site.job(name, "SELECT COUNT(*) FROM visits", NEW[0], NEW[-1], token, 1 + number % 3, rho=1)
        )


threads = [threading.Thread(target=analyst, args=(n,)) for n in range(9)]
for thread in threads:
    thread.start()
tries = 0
while tries < 60:
    tries += 1
    paid = (
        site.cli("dataset", "lanes", "visits", *["--dry-run"] * CONTROL, check=False).returncode == 0
        and not CONTROL
    )
    time.sleep(0.3)
    if paid or any(code == 410 for code, _ in replies):
        break
stop.set()
for thread in threads:
    thread.join()
if paid or not any(code == 200 for code, _ in replies):
    raise RuntimeError(f"the payment did not fail, or no job ran: {paid} {replies[:1]} {site.problems()}")
ended = [reply["reason"]["message"] for code, reply in replies if code in (410, 422)]
verdict(
    not ended,
    f"{tries} tries paid nothing, and {len(ended)} of {len(replies)} new jobs were ended. "
    f"{''.join(ended[:1])}",
)
