"""An unchanged export of Synthea must load as a folder. The dataset has its conditions and encounters, and
the folder also has allergies.csv, which has START, PATIENT and CODE among its own columns.

The control leaves out allergies.csv.
"""

from lab import CONTROL, Cluster, verdict
from loads_steps import category, count, day, days, declare, folder

c = Cluster(nodes=1, replicas=1)
table = {"day": {"column": "START"}, "rows_per_day": 2}
tables = {
    "conditions": {**table, "columns": {"code": category("1", "2")}},
    "encounters": {**table, "columns": {"encounterclass": category("a")}},
}
declare(c, tables, column="PATIENT", days_per_year=24)
ids = range(1, 51)
export = {
    "conditions": (
        "START,STOP,PATIENT,ENCOUNTER,CODE,DESCRIPTION",
        [(day(0), None, n, n, 1, "d") for n in ids],
    ),
    "encounters": ("Id,START,STOP,PATIENT,ENCOUNTERCLASS,CODE", [(n, day(0), None, n, "a", 7) for n in ids]),
    "allergies": (
        "START,STOP,PATIENT,ENCOUNTER,CODE,SYSTEM,DESCRIPTION,TYPE",
        [(day(0), None, n, n, 9, "s", "d", "t") for n in ids],
    ),
}
if CONTROL:
    del export["allergies"]
done = c.cli("load", "health", folder(**export), *days(day(0)), check=False)
verdict(
    not done.returncode and count(c, "SELECT COUNT(*) FROM conditions", day(0)) == 50,
    done.stderr.strip() or "it loads",
)
