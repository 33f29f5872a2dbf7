"""A dataset whose counts of patients pay wide charges, while days are loaded on both sides of them."""

import json
import random
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import model
from analysts import Analyst
from session import SETTLE_SECONDS, Session

NAME = "study"
FIRST_DAY, LAST_DAY = "2025-06-01", "2025-12-31"
DAYS_PER_YEAR, FIRST_SHARE, LAST_SHARE = 104, 0.1, 0.5
CAP_RHO, CHEAP_RHO = 1.04, 0.00005


class Study:
    def __init__(self, session: Session) -> None:
        self.session, self.first, self.last, self.loads = session, FIRST_DAY, LAST_DAY, 0
        session.cluster.must("dataset", "create", self.schema_file(FIRST_SHARE))
        session.cluster.must(*self.load_of(FIRST_DAY, LAST_DAY))
        self.analysts = [Analyst(session, f"study{number}", []) for number in range(2)]
        # All later jobs have little patience, so in a short round on a busy machine none may be answered.
        request = self.request("DISTINCT id", FIRST_DAY, "2025-09-15") | {"rho": CHEAP_RHO}
        self.analysts[0].ask(NAME, request | {"patience": SETTLE_SECONDS}, may_cancel=False)

    def schema_file(self, share: float) -> Any:
        unit = {"column": "id", "rows_per_day": 1, "days_per_year": DAYS_PER_YEAR, "patient_share": share}
        declared = {"name": NAME, "cap": {"rho": CAP_RHO}, "unlock": "immediate", "unit": unit}
        declared |= {"day": {"column": "day"}, "columns": {"kind": {"type": "category", "values": ["A"]}}}
        return self.session.write(json.dumps(declared), ".yaml")

    def load_of(self, first: str, last: str) -> list[Any]:
        rows = self.session.write(f"id,day,kind\n1,{first},A\n2,{last},A\n", ".csv")
        return ["load", NAME, rows, "--from", first, "--to", last]

    def change(self) -> None:
        """Loads the next days or the ones before, or raises the share. A change that fails comes again."""
        self.loads += 1
        if self.loads % 3 == 0:
            self.session.cluster.command("dataset", "update", self.schema_file(LAST_SHARE), "--yes")
        elif self.loads % 3 == 1:
            days = model.after(self.last, 1), model.after(self.last, 5)
            self.last = self.last if self.session.cluster.command(*self.load_of(*days))[0] else days[1]
        else:
            days = model.after(self.first, -5), model.after(self.first, -1)
            self.first = self.first if self.session.cluster.command(*self.load_of(*days))[0] else days[0]

    def ask(self, analyst: Analyst) -> None:
        """Counts patients, or a day's visits. Dear counts fill the share, and cheap ones go on."""
        if random.random() < 0.8:
            first, last = random.choice([(self.first, "2025-09-15"), ("2025-09-16", self.last)])
            counted, rho = "DISTINCT id", 0.05 if random.random() < 0.1 else CHEAP_RHO
        else:
            first = last = random.choice([self.first, self.last])
            counted, rho = "*", 0.0001
        analyst.ask(NAME, self.request(counted, first, last) | {"rho": rho, "patience": 2})

    def request(self, counted: str, first: str, last: str) -> dict[str, Any]:
        sql = f"SELECT COUNT({counted}) FROM {NAME}.{NAME}"
        return {"sql": sql, "from": first, "to": last, "reuse": False}


def faults_in(answers: list[Any], export: list[Any], is_lossless: bool) -> Iterator[tuple[str, str]]:
    """Yields each rule that the wide answers break, with how. No allowance lets a restore forget one."""
    blocks = {line["day"]: line for line in export if line["type"] == "block"}
    answered: Counter[str] = Counter()
    for release in (answer["receipt"]["release"] for answer in answers):
        if "wide" in release:
            answered.update(dict.fromkeys(days_around(release), Decimal(release["wide"]["cost"])))
    charged: Counter[str] = Counter()
    for line in export:
        if line["type"] == "charge" and "wide" in line and "job" in line:
            charged.update(dict.fromkeys(days_around(line), Decimal(line["wide"]["cost"])))
    if not answered:
        yield "problem", "no job paid a wide charge"
    for day in sorted(answered.keys() | charged.keys() | blocks.keys()):
        cap, spent, held, wide = (
            Decimal(blocks.get(day, {}).get(name, 0)) for name in ("cap", "spent", "held", "wide")
        )
        if answered[day] > min(wide + held, charged[day]):
            yield "released_uncharged", f"wide answers cost {answered[day]} on {day}: {blocks.get(day)}"
        elif spent + held > cap or wide > cap * Decimal(str(LAST_SHARE)):
            yield "over_share", str(blocks[day])
        elif is_lossless and not wide <= charged[day] <= wide + held:
            yield "split_reservation", f"homes have charged {charged[day]} on {day}: {blocks.get(day)}"


def days_around(job: dict[str, Any]) -> list[str]:
    return model.days(model.after(job["from"], -364), model.after(job["to"], 364))
