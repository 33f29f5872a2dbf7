"""The vault refuses some answers for a while, and the catalog's lead moves away and back meanwhile. The
vault then gets every answer, and a drill passes. But the status goes on saying "the vault lacks some
answers, which the nodes have yet to copy again", with the remedy to wait, and `ration status --wait` fails.
That lasts until the scrub's next round, which is 6 minutes here, and up to five days in a large vault, or
until that node restarts.

Promises: the cluster catches up by itself after an outage, and the status is true.

Cause: answerScrubber in internal/server/node/vaultscrub.go keeps lacksAnswers in the node's memory, and
only a later step of the same node's scrub clears it. Another leader ends the round, and notes in the vault
when the next is due.

In the control, the catalog's leader is not paused.
"""

# known: large

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import s3_lab
from lab import BIN, CONTROL, PORT, verdict
from upgrade_site import Site, schema, until

DAY, LACKS = "2026-01-01", "the vault lacks some answers"
NUMBER = {"type": "integer", "min": 0, "max": 104}
bucket = s3_lab.Bucket(PORT + 90)
site = Site(BIN, 3, "--vault", bucket.url, "--shards", 1)
site.healthy()
site.create(schema({"age": NUMBER, "code": NUMBER}))
site.load("visits", "patient_id,visit_date,age,code", [("P1", DAY, 30, 1)], DAY, DAY)


def ask(number):
    code, reply = site.job(
        f"j{number}", "SELECT age, code, COUNT(*) FROM visits GROUP BY 1, 2", DAY, DAY, rho=0.001
    )
    assert code == 200, reply


def leader():
    code, status = site.http("GET", "/v1/status")
    return status["catalog"].get("leader") if code == 200 else None


bucket.before = lambda method, key, _: (
    (507, "XMinioStorageFull") if method == "PUT" and "/answers/" in key else None
)
with ThreadPoolExecutor(4) as pool:
    list(pool.map(ask, range(400)))
assert until(lambda: LACKS in site.problems(), 200)
first = leader()
if not CONTROL:
    site.processes[first].send_signal(signal.SIGSTOP)
    time.sleep(3)
bucket.before = lambda *_: None
time.sleep(50)
site.processes[first].send_signal(signal.SIGCONT)
time.sleep(5)
assert until(lambda: leader() == first, 90), "the lead did not return"
site.cli("vault", "drill", "--config", site.config(1))
waited = site.cli("status", "--wait", "90s", check=False)
verdict(waited.returncode == 0, f"the drill passed, and 90 s later: {waited.stderr.strip() or 'healthy'}")
