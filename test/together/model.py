"""The schema, and what the manual says that each change does to the rows."""

import datetime
from collections import defaultdict
from typing import Any

# Both datasets have the same tables. One cap buys nearly exact counts, and the other runs out.
CAPS = {"wide": {"rho": 1000000}, "real": {"epsilon": 10, "delta": 1e-7}}
FACILITIES = ["F1", "F2", "F3", "F4", "F5", "F6"]
KINDS, TESTS, PLANS = ["emergency", "routine", "stay"], ["T1", "T2", "T3"], ["gold", "public"]
UNLISTED = "unlisted"  # what a test with an undeclared code is stored as
ROWS_PER_DAY, BURST = 2, 8
MOST_ROWS = 12  # of a patient: labs in a year, and visits in all. That is all that the feeds can send.
FIRST_DAY, FIRST_FED_DAY, NEW_YEAR = "2025-12-10", "2025-12-20", "2026-01-01"
FIRST_NIGHT, LAST_NIGHT = "2026-02-10", "2026-03-31"
# Each row of a table with days is [patient, day, number, ...]. Labs are numbered for each patient.
COLUMNS = {
    "visits": ["patient_id", "day", "visit", "facility", "kind", "cost"],
    "labs": ["patient_id", "day", "lab", "test", "value"],
    "patients": ["patient_id", "sex", "born"],
    "enrolment": ["patient_id", "plan", "start_date", "end_date"],
}
DATES = {"day", "born", "start_date", "end_date"}
# The table of each column, as a slice numbers them from 1.
TABLE_OF_COLUMN = [None, *["visits"] * 5, *["labs"] * 3, *["patients"] * 2, *["enrolment"] * 3]


def after(day: str, days: int) -> str:
    return str(datetime.date.fromisoformat(day) + datetime.timedelta(days))


def days(first: str, last: str) -> list[str]:
    count = (datetime.date.fromisoformat(last) - datetime.date.fromisoformat(first)).days + 1
    return [after(first, offset) for offset in range(count)]


def vocabulary(edition: int) -> dict[str, str]:
    """A visit's cost is also its concept. Each edition adds a concept, and changes no answer."""
    names = [f"{concept},c{concept}\n" for concept in [*range(13), 100 + edition]]
    pairs = [f"{10 + digit % 3},{digit}\n" for digit in range(10)]
    return {
        "concept": "concept_id,concept_name\n" + "".join(names),
        "concept_ancestor": "ancestor_concept_id,descendant_concept_id\n" + "".join(pairs),
    }


def schema(name: str, facilities: list[str], patients: int) -> dict[str, Any]:
    def category(values: list[str], **more: Any) -> dict[str, Any]:
        return {"type": "category", "values": values, **more}

    def events(key: Any, **columns: Any) -> dict[str, Any]:
        return {"day": {"column": "day"}, "rows_per_day": ROWS_PER_DAY, "key": key, "columns": columns}

    row_id, number, date = (
        {"type": "id"},
        {"type": "integer", "min": 0, "max": 9},
        {"type": "date", "min": "1920-01-01", "max": "2039-12-31"},
    )
    return {
        "name": name,
        "cap": CAPS[name],
        "unlock": "immediate" if name == "wide" else "paced",
        "size": {"patients": patients, "rows": 100 * patients},
        "unit": {"column": "patient_id", "days_per_year": 12, "burst": BURST},
        "tables": {
            "visits": events(
                "visit",
                visit=row_id,
                facility=category(facilities),
                kind=category(KINDS),
                cost=number,
                code={"type": "concept", "source": "cost"},
            )
            | {"rows_per_patient": MOST_ROWS, "slots_per_day": 3},
            "labs": events(
                ["patient_id", "lab"], lab=row_id, test=category(TESTS, undeclared=UNLISTED), value=number
            )
            | {"rows_per_year": MOST_ROWS},
            "patients": {"one_row_per": "patient", "columns": {"sex": category(["F", "M"]), "born": date}},
            "enrolment": {
                "span": {"start": "start_date", "end": "end_date"},
                "rows_per_year": 4,
                "columns": {
                    "plan": category(PLANS),
                    "start_date": date,
                    "end_date": date | {"nullable": True},
                },
            },
        },
    }


class Rows:
    """One dataset's rows. Only misdated and frequent patients ever pass a limit, and their loads say when."""

    def __init__(self) -> None:
        self.parts: dict[tuple[str, str], dict[Any, tuple]] = defaultdict(dict)  # by table and source
        self.erased: set[int] = set()
        self.kept: dict[int, int] = {}  # for each ID that was merged into another
        self.shown: dict[int, str] = {}  # whose row of a patient the table of patients shows

    def visible(self, name: str) -> set[tuple[str, tuple]]:
        """The rows of a table that jobs see, each with its source."""
        return {
            (source, row)
            for (table, source), part in self.parts.items()
            for row in (part.values() if table == name else ())
            if name != "patients" or self.shown[row[0]] == source
        }

    def apply(self, change: dict[str, Any]) -> None:
        if change["kind"] == "erase":
            self._erase(change["patients"])
        elif change["kind"] == "merge":  # of patients who have only visits, and too few to meet a limit
            self.kept |= dict(change["pairs"])
            for part in self.parts.values():
                part |= {key: self._as_kept(row) for key, row in part.items() if row[0] in self.kept}
            self._erase([*change["patients"], *self.erased])
        elif change["kind"] != "retire":  # no later job may read a retired day, so its rows can stay
            self._load(change)

    def _as_kept(self, row: tuple) -> tuple:
        return self._as_kept((self.kept[row[0]], *row[1:])) if row[0] in self.kept else row

    def _erase(self, patients: list[int]) -> None:
        self.erased.update(self._as_kept((patient,))[0] for patient in patients)
        for part in self.parts.values():
            _remove(part, lambda row: row[0] in self.erased)

    def _load(self, change: dict[str, Any]) -> None:
        table, kind = change["table"], change["kind"]
        part = self.parts[table, change["source"]]
        if kind == "replace":
            _remove(part, lambda row: "day" not in COLUMNS[table] or change["from"] <= row[1] <= change["to"])
        for row in map(self._as_kept, map(tuple, change["rows"])):
            key = {"patients": row[0], "enrolment": row, "labs": (row[0], row[2])}.get(table, row[2])
            if kind == "delete":
                part.pop(key, None)
            elif row[0] not in self.erased:
                part[key] = row
        if table == "patients":  # of two sources' rows, the first shows for as long as it stays
            sent = {source: part for (name, source), part in self.parts.items() if name == table}
            staying = {patient: source for patient, source in self.shown.items() if patient in sent[source]}
            self.shown = {patient: source for source, part in sent.items() for patient in part} | staying


def _remove(part: dict[Any, tuple], unwanted: Any) -> None:
    for key in [key for key, row in part.items() if unwanted(row)]:
        del part[key]
