"""A merge of release 0.6.0 left an old ID's emptied days behind. Repeating it after the upgrade carries them.

The control doesn't repeat it, and so shows the bug.
"""

# known: needs 0.6.0
# known: slow

from lab import CONTROL, verdict, write
from upgrade_site import PREVIOUS, Site, days, until

WEEK = days("2026-03-01", 7)
site = Site(PREVIOUS, 1, "--replicas", 1)
site.create(
    {
        "name": "clinic",
        "cap": {"rho": 1_000_000},
        "unlock": "immediate",
        "unit": {"column": "id", "days_per_year": 6, "burst": 3},
        "tables": {"visits": {"day": {"column": "date"}, "rows_per_day": 1}},
    }
)


def load(visits: list[str]) -> None:
    rows = [(17, day) for day in visits]
    site.load("clinic", "id,date", rows, WEEK[0], WEEK[-1], "--allow-fewer", "--allow-empty-days")


MERGE = "patient", "merge", "clinic", "--pairs", write("pairs.csv", "from,into\n17,9017\n")
load(WEEK[:3])
load(WEEK[3:6])
site.cli(*MERGE)
site.cold_upgrade()
assert until(lambda: site.healthy()["release"] > 6)
if not CONTROL:
    site.cli(*MERGE)
load(WEEK[3:6])
_, answer = site.job("count", "SELECT COUNT(*) FROM visits", WEEK[0], WEEK[-1], rho=10_000)
verdict(answer["rows"] == [[0]], f"after a burst of 3 days, {answer['rows'][0][0]} more are kept")
