"""A job waits for budget. It counts the patients with a visit and no prescription `LIKE 'U07%'`, which no
declared code is yet. A steward then declares U07.1, and loads 120 prescriptions of it. When the job runs,
it is charged and answers 300, with no note, where the rows at its charge give 180. That breaks "An answer
is right, for the data as it stood at its charge", and "A waiting job ... is cancelled at no charge if rows
with new values are loaded where it would have to count them".

Cause: `replanWaiting` in internal/server/pipeline/outdated.go asks for newer rows only in the tables of
`Plan.Reads`, and that, in internal/query/cohort.go, leaves out each read whose filter no declared value
passes. Those are just the reads that only a new value can change, so `MayMissRows` is never asked.

The control declares the code before the job is submitted.
"""

from lab import CONTROL, verdict
from lanes_waiting import Waiting

site = Waiting()
if CONTROL:
    site.declare("update", ["A01", "B02", "U07.1"])
site.submit("""SELECT COUNT(DISTINCT patient_id) FROM visits
               WHERE patient_id NOT IN (SELECT patient_id FROM prescriptions WHERE drug LIKE 'U07%')""")
site.declare("update", ["A01", "B02", "U07.1"])
site.load("prescriptions", "drug", [(1100 + p, "2026-01-20", "U07.1") for p in range(120)], "--append")
reply = site.answer()
if reply is None:
    assert not CONTROL
    verdict(True, "the job was cancelled at no charge")
got = reply["rows"][0][0]
verdict(abs(got - 180) <= 2, f"the job paid {reply['charged']} and answered {got}, and the truth is 180")
