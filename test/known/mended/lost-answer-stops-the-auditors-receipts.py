"""Once one stored answer is lost, `ration audit receipts` fails for good, if an analyst had that answer
free after an erasure.

A cluster with no vault loses an answer's file. Its hash is in the ledger, so release 0.6.0 still gives the
auditor every receipt. Now the command gets 503 for the free job, and stops there unless it is given
--partial. No release has it.

Cause: Service.Receipt (internal/server/pipeline/lookup.go) reads the answer of a job that has an erasure's
note, and has no other way if that answer is lost.

The control loses no answer.
"""

import shutil
import subprocess

from lab import BIN, CONTROL, verdict, write
from privacy_site import Site, clinic, id_file, send

DAY, COUNT = "2026-06-01", "SELECT COUNT(DISTINCT patient_id) FROM visits"

site = Site()
ann, auditor = site.user("ann"), site.user("aud", "auditor")
clinic(site, {"epsilon": 10, "delta": 1e-7}, days_per_year=24)
assert send(site, range(1, 5001), DAY)
assert site.ask(COUNT, DAY, DAY, ann, error=50, reuse=True)[1]["charged"] > 0
site.cli("dataset", "shared-tables", "clinic", "--after-erasure", "keep")
site.cli("erase", "clinic", "--patients", id_file([17]))
assert site.ask(COUNT, DAY, DAY, ann, error=50, reuse=True)[1]["charged"] == 0
assert len(site.cli("audit", "receipts", "clinic", token=auditor).stdout.splitlines()) == 2

site.kill(0)
if not CONTROL:
    shutil.rmtree(site.dir / "data" / "node1" / "answers")
site.start(0)
assert site.ask("SELECT COUNT(*) FROM visits", DAY, DAY, ann, error=50)[1]["charged"] > 0
command = [BIN, "audit", "receipts", "clinic", "--retry-for", "20s"]
done = subprocess.run(command, capture_output=True, text=True, env=site.env(auditor), check=False)
count = len(done.stdout.splitlines())
if done.returncode or count != 3:
    verdict(False, f"the auditor got {count} of 3 receipts. {done.stderr.strip()[-300:]}")
reports = site.audits("clinic", "--answers", write("receipts.jsonl", done.stdout))
problems = [report["problems"] for report in reports if not report["valid"]]
verdict(not problems, f"the auditor got all 3 receipts, and the verifiers' problems are {problems}")
