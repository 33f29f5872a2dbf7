"""The patients, what the manual says that each change does to them, and each question's true answer.

Patients come in families of twenty with equal rows, so that any change moves a count by more than its noise.
Loads, erasures and merges are chosen to meet no limit on a patient. So their order does not matter.
"""

import datetime
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cache
from typing import Any

CAPS = {"exact": {"rho": 1000000}, "real": {"epsilon": 10, "delta": 1e-7}}
FAMILIES, CLONES, DAYS_PER_YEAR = 1000, 20, 48
SITES = "ABCD"


@cache
def day(text: str) -> int:
    """Days are counted from 1970-01-01."""
    return (datetime.date.fromisoformat(text) - datetime.date(1970, 1, 1)).days


def date(number: int) -> str:
    return str(datetime.date(1970, 1, 1) + datetime.timedelta(number))


FIRST, FIRST_NEWEST, LAST = day("2026-04-01"), day("2026-10-31"), day("2026-12-31")
PROJECTS_LAST = day("2026-10-10")  # later days fill up, and then take no reserve
# A family has rows only on its three days. Each day's visit comes from one source.
_chance = random.Random(0)
DAYS = [sorted(_chance.sample(range(FIRST, LAST + 1), 3)) for _ in range(FAMILIES)]
SENDER = {
    (family, on): _chance.choice(["north", "south"]) for family in range(FAMILIES) for on in DAYS[family]
}


def patients(family: int) -> range:
    return range(100000 + family * CLONES, 100000 + (family + 1) * CLONES)


def schema(name: str) -> dict[str, Any]:
    daily = {"day": {"column": "day"}, "rows_per_day": 1}
    visit = {
        "visit": {"type": "id"},
        "site": {"type": "category", "values": list(SITES)},
        "cost": {"type": "integer", "min": 0, "max": 3},
    }
    sex = {"type": "category", "values": ["F", "M"]}
    return {
        "name": name,
        "cap": CAPS[name],
        "unlock": "immediate" if name == "exact" else "paced",
        "unit": {"column": "patient_id", "days_per_year": DAYS_PER_YEAR, "burst": 9, "patient_share": 0.5},
        "tables": {
            "visits": daily | {"key": "visit", "columns": visit},
            "labs": daily | {"columns": {"high": {"type": "boolean"}}},
            "patients": {"one_row_per": "patient", "columns": {"sex": sex}},
        },
    }


def apply(state: dict[Any, Any], change: dict[str, Any]) -> dict[Any, Any]:
    """The state of one stream of changes after one more. Rows are keyed by table, family and day."""
    if change["kind"] == "upkeep":
        erased = {("erased", family): True for family in change["erased"]}
        return state | erased | {("into", old): kept for old, kept in change["pairs"]}
    rows = {tuple(row[:3]): tuple(row[3:]) for row in change["rows"]}
    if change["kind"] == "delete":
        return {key: row for key, row in state.items() if key not in rows}
    if change["kind"] == "replace":
        state = {key: row for key, row in state.items() if not change["from"] <= key[2] <= change["to"]}
    return state | rows


@dataclass
class Person:
    sex: str = ""
    visits: list[tuple[int, str, int]] = field(default_factory=list)  # day, site, cost
    labs: list[tuple[int, bool]] = field(default_factory=list)  # day, high

    def costs(self, site: str = SITES) -> list[int]:
        return [cost for _, where, cost in self.visits if where in site]


def kept_id(upkeep: dict[Any, Any], family: int) -> int:
    while ("into", family) in upkeep:
        family = upkeep["into", family]
    return family


def people(upkeep: dict[Any, Any], loads: list[dict[Any, Any]], first: int, last: int) -> list[Person]:
    kept = list(range(FAMILIES))
    for _, family in upkeep:
        kept[family] = kept_id(upkeep, family)
    erased = {kept[family] for kind, family in upkeep if kind == "erased"}
    found: dict[int, Person] = defaultdict(Person)
    for rows in loads:
        for (table, family, on), row in rows.items():
            if table == "patients":
                if kept[family] == family:
                    found[family].sex = row[0]
            elif first <= on <= last:
                getattr(found[kept[family]], table).append((on, *row))
    return [person for family, person in found.items() if family not in erased]


@dataclass
class Question:
    """In the SQL, @ stands for the dataset. A person adds 1 to each group that `groups` yields."""

    sql: str
    groups: Callable[[Person, str], Iterable[tuple[Any, ...]]] | None
    keys: tuple[int, ...] = ()
    cell: int = -1
    counts_rows: bool = False

    def truth(self, everybody: list[Person], site: str) -> Counter[tuple[Any, ...]]:
        assert self.groups
        found = Counter(group for person in everybody for group in self.groups(person, site))
        return Counter({group: count * CLONES for group, count in found.items()})


def view(name: str, dataset: str, edition: int) -> str:
    """Each edition is about another site, and has its number in its text."""
    return (
        f"CREATE OR REPLACE VIEW {name} AS SELECT patient_id, COUNT(*) AS n, MAX(cost) AS top FROM"
        f" {dataset}.visits WHERE site = '{site_of(edition)}' AND cost < {1000 + edition} GROUP BY patient_id"
    )


def site_of(edition: int) -> str:
    return SITES[edition % len(SITES)]


EACH = "(SELECT patient_id, COUNT(*) AS n, MAX(cost) AS top FROM @visits GROUP BY patient_id) c"
QUESTIONS = {
    "sites": Question(
        "SELECT site, COUNT(*) FROM @visits GROUP BY site",
        lambda p, _: [(site,) for _, site, _ in p.visits],
        (0,),
        counts_rows=True,
    ),
    "site": Question(
        "SELECT COUNT(*) FROM @visits WHERE site = '{site}'",
        lambda p, site: [() for _ in p.costs(site)],
        counts_rows=True,
    ),
    "costs": Question(
        "SELECT cost, COUNT(*) FROM @visits WHERE site = '{site}' GROUP BY cost",
        lambda p, site: [(cost,) for cost in p.costs(site)],
        (0,),
        counts_rows=True,
    ),
    "labs": Question(
        "SELECT high, COUNT(*) FROM @labs GROUP BY high",
        lambda p, _: [(high,) for _, high in p.labs],
        (0,),
        counts_rows=True,
    ),
    "seen": Question("SELECT COUNT(DISTINCT patient_id) FROM @visits", lambda p, _: [()] * bool(p.visits)),
    "never high": Question(
        "SELECT sex, COUNT(DISTINCT patient_id) FROM @visits JOIN @patients USING (patient_id)"
        " WHERE patient_id NOT IN (SELECT patient_id FROM @labs WHERE high) GROUP BY sex",
        lambda p, _: [(p.sex,)] * (bool(p.visits) and not any(high for _, high in p.labs)),
        (0,),
    ),
    "followed": Question(
        "SELECT COUNT(DISTINCT v.patient_id) FROM @visits v JOIN @labs l ON l.patient_id = v.patient_id"
        " AND l.day BETWEEN v.day AND v.day + 30 WHERE site = '{site}'",
        lambda p, site: (
            [()] * any(v[1] == site and 0 <= lab[0] - v[0] <= 30 for v in p.visits for lab in p.labs)
        ),
    ),
    "bands": Question(
        f"SELECT LEAST(n, 3), COUNT(*) FROM {EACH} GROUP BY 1",
        lambda p, _: [(min(len(p.visits), 3),)] * bool(p.visits),
        (0,),
    ),
    "view": Question(
        "SELECT top, COUNT(*) FROM {view} GROUP BY top",
        lambda p, site: [(max(p.costs(site)),)] if p.costs(site) else [],
        (0,),
    ),
    "rate": Question(
        "SELECT * FROM incidence_rate({view}, time => top, event => top > 1, until => 3)",
        lambda p, site: [()] * any(cost > 1 for cost in p.costs(site)),
        cell=0,
    ),
    "curve": Question(
        f"SELECT * FROM kaplan_meier({EACH}, time => top, event => n > 1, every => 1, until => 3)",
        lambda p, _: [(step,) for step in range(1, max(1, *p.costs()) + 1)] if p.visits else [],
        (0,),
        cell=1,
    ),
    "model": Question(
        f"SELECT * FROM logistic_regression({EACH}, outcome => n > 1, covariates => (top))", None
    ),
}
