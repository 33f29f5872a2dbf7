"""A waiting job is cancelled for a new code, though the table that has the code was never loaded again.

A steward adds a diagnosis to the schema. That night's table of patients is loaded, as always. A waiting job
that joins visits to patients is cancelled, though no visit can have the new code. docs/schemas.md cancels a
job only "if rows with new values are loaded where it would have to count them", and docs/promises.md only
for a stated reason. A load of patients covers every day, so this ends such jobs whatever their range, and
they lose their place.

Cause: replanWaiting (internal/server/pipeline/outdated.go) takes the newest revision under which any of the
job's tables was loaded, and has Plan.MayMissRows test the columns of all of its tables against that one.

The control leaves out the second load of patients.
"""

from lab import CONTROL, Cluster, verdict
from waiting_site import ask, day, declare, fetch, load

cluster = Cluster()
ada = cluster.user("ada")
codes = ["A1", "B1"]
schema = {
    "name": "health",
    "cap": {"rho": 10},
    "unit": {"column": "patient_id", "days_per_year": 10},
    "tables": {
        "visits": {
            "day": {"column": "visit_date"},
            "rows_per_day": 1,
            "columns": {"diagnosis": {"type": "category", "values": codes}},
        },
        "patients": {
            "one_row_per": "patient",
            "columns": {"sex": {"type": "category", "values": ["F", "M"]}},
        },
    },
}
declare(cluster, schema)


def load_patients(count):
    load(
        cluster,
        "health",
        "patient_id,sex",
        [(n + 1, "FM"[n % 2]) for n in range(count)],
        None,
        None,
        "--table",
        "patients",
    )


load_patients(300)
load(
    cluster,
    "health",
    "patient_id,visit_date,diagnosis",
    [(n + 1, day(0), codes[n % 2]) for n in range(300)],
    day(0),
    day(0),
    "--table",
    "visits",
)
SQL = "SELECT diagnosis, sex, COUNT(*) FROM visits JOIN patients USING (patient_id) GROUP BY 1, 2"
if (job := ask(cluster, ada, "count", SQL, day(0), day(0), rho=0.5, wait=0))["state"] != "waiting":
    raise RuntimeError(job)

codes.append("C1")
declare(cluster, schema, "update")
if not CONTROL:
    load_patients(301)
cluster.cli("dataset", "unlock", "health", "--from", day(0), "--to", day(0), "--fraction", 1)
job = fetch(cluster, ada, "count", wait=30)
verdict(job["state"] == "answered", f"once its budget is unlocked, the job is {job['state']}")
