"""The datasets, the questions and their true answers. Patients come in families with equal rows."""

import datetime
import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from statistics import fmean
from typing import Any

FAMILIES, CLONES, DAYS, DAYS_PER_YEAR = 1500, 20, 365, 50
CAPS = {"exact": 10**6, "tight": 1}
SINCE_1970 = 20454  # of the first day
SOURCES = ("north", "south")
_chance = random.Random(0)
# Each visit's family and day, and the source that may send it. Days are counted from 2026-01-01.
SENDER = {(f, on): _chance.choice(SOURCES) for f in range(FAMILIES) for on in _chance.sample(range(DAYS), 3)}

Rows = list[list[Any]]  # family, day, site, cost, secret; or for spans: family, first day, plan, last day
Cells = dict[str, float]

EACH = (
    "(SELECT patient_id, MAX(cost) AS top, MAX(CASE WHEN site = 'S0' THEN 1 ELSE 0 END) = 1 AS there"
    " FROM exact.visits GROUP BY patient_id) c"
)
QUESTIONS = {
    "sites": "SELECT site, COUNT(*) FROM exact.visits GROUP BY site",
    "secret": "SELECT secret, COUNT(*) FROM exact.visits GROUP BY secret",
    "seen": "SELECT COUNT(DISTINCT patient_id) FROM exact.visits",
    "plans": "SELECT plan, COUNT(DISTINCT patient_id) FROM exact.cover GROUP BY plan",
    "covered": "SELECT COUNT(DISTINCT patient_id) FROM exact.visits v WHERE EXISTS"
    " (SELECT 1 FROM exact.cover e WHERE e.patient_id = v.patient_id"
    " AND v.day BETWEEN began AND COALESCE(ended, '2026-12-31'))",
    "linear": f"SELECT * FROM linear_regression({EACH}, outcome => top, covariates => (there))",
    "logistic": f"SELECT * FROM logistic_regression({EACH}, outcome => top > 2, covariates => (there))",
    "poisson": f"SELECT * FROM poisson_regression({EACH}, outcome => top, covariates => (there))",
}
FITS, SPANS = ("linear", "logistic", "poisson"), ("plans", "covered")


def date(day: int) -> str:
    return str(datetime.date(2026, 1, 1) + datetime.timedelta(day))


def day(text: str) -> int:
    return (datetime.date.fromisoformat(text) - datetime.date(2026, 1, 1)).days


def schema(name: str, sites: int = 3) -> dict[str, Any]:
    columns = {
        "visit": {"type": "id"},
        "site": {"type": "category", "values": [f"S{n}" for n in range(sites)]},
        "cost": {"type": "integer", "min": 0, "max": 4},
        "secret": {"type": "boolean"},
    }
    dates = {"type": "date", "min": "2000-01-01", "max": "2059-12-31"}
    plan = {"type": "category", "values": ["P", "Q"]}
    visits = {"day": {"column": "day"}, "rows_per_day": 1, "key": "visit", "columns": columns}
    cover = {
        "span": {"start": "began", "end": "ended"},
        "rows_per_year": 1,
        "columns": {"plan": plan, "began": dates, "ended": dates | {"nullable": True}},
    }
    return {
        "name": name,
        "cap": {"rho": CAPS[name]},
        "unlock": "immediate" if name == "exact" else "paced",
        "unit": {"column": "patient_id", "days_per_year": DAYS_PER_YEAR, "burst": 9},
        "size": {"patients": 1000000, "rows": 3000000},  # which gives five bucket groups
        "tables": {"visits": visits} | ({"cover": cover} if name == "exact" else {}),
    }


def clones(family: int) -> range:
    return range(100000 + family * CLONES, 100000 + (family + 1) * CLONES)


def visits_file(rows: Rows) -> str:
    lines = (f"{p},{date(r[1])},V{p}D{r[1]},{r[2]},{r[3]},{r[4]}\n" for r in rows for p in clones(r[0]))
    return "patient_id,day,visit,site,cost,secret\n" + "".join(lines)


def cover_file(rows: Rows) -> str:
    lines = (
        f"{p},{date(first)},{plan},{date(last) if last < DAYS else ''}\n"
        for family, first, plan, last in rows
        for p in clones(family)
    )
    return "patient_id,began,plan,ended\n" + "".join(lines)


def after(rows: Rows, change: dict[str, Any]) -> Rows:
    """A source's rows after one more load."""
    return [*(row for row in rows if not change["from"] <= row[1] <= change["to"]), *change["rows"]]


def _fit(question: str, visits: Rows) -> Cells:
    """With one Boolean covariate, each coefficient follows from the two groups' means."""
    there, tops = {row[0] for row in visits if row[2] == "S0"}, defaultdict[int, int](int)
    for family, _, _, cost, _ in visits:
        tops[family] = max(tops[family], cost)
    means = [
        fmean(top > 2 if question == "logistic" else top for f, top in tops.items() if (f in there) == side)
        for side in (False, True)
    ]
    if question != "linear":
        means = [math.log(mean / (1 - mean) if question == "logistic" else mean) for mean in means]
    return {"0": means[0], "1": means[1] - means[0]}


def truth(question: str, first: int, last: int, visits: Rows, cover: Rows) -> Cells:
    visits = [row for row in visits if first <= row[1] <= last]
    if question in FITS:
        return _fit(question, visits)
    spans = {row[0]: range(row[1], row[3] + 1) for row in cover}
    groups: dict[str, Callable[[], list[Any]]] = {
        "sites": lambda: [row[2] for row in visits],
        "secret": lambda: [row[4] for row in visits],
        "seen": lambda: [""] * len({row[0] for row in visits}),
        "plans": lambda: [row[2] for row in cover if row[1] <= last and row[3] >= first],
        "covered": lambda: [""] * len({row[0] for row in visits if row[1] in spans.get(row[0], ())}),
    }
    return {str(group): count * CLONES for group, count in Counter(groups[question]()).items()}
