"""Those who change a dataset. Each is a user of their own, and repeats a command until it is confirmed."""

import itertools
import json
import random
import re
import threading
import time
from collections import Counter, defaultdict
from typing import Any

import model
from analysts import Analyst
from model import after
from session import Session

PATIENTS, DAYS_OF_A_PATIENT = 2000, 6
_keys = itertools.count(1)


def spell(cell: Any) -> str:
    if cell == model.UNLISTED:
        return f"new{random.randrange(5)}"
    return "" if cell is None else str(cell)


class Dataset:
    def __init__(self, session: Session, name: str, stated_patients: int) -> None:
        self.name, self.stated_patients, self.facilities = name, stated_patients, list(model.FACILITIES)
        self.reached = dict.fromkeys(["visits", "labs"], after(model.FIRST_NIGHT, -1))
        every_day = model.days(model.FIRST_DAY, model.LAST_NIGHT)
        self.days_of = {p: random.sample(every_day, DAYS_OF_A_PATIENT) for p in range(1, PATIENTS + 1)}
        session.cluster.must("dataset", "create", self.schema_file(session, self.facilities))
        session.cluster.must("source", "declare", name, "--all", "--ids", "shared")
        session.cluster.must("dataset", "shared-tables", name, "--after-erasure", "keep")
        rho = "300" if name == "wide" else "0.02"
        session.cluster.must(
            "dataset", "shared-tables", name, "--declare", "count by facility, kind", "--rho", rho
        )

    @property
    def newest(self) -> str:
        """The last day that both tables have."""
        return min(self.reached.values())

    def schema_file(self, session: Session, facilities: list[str]) -> Any:
        tables = model.vocabulary(len(facilities))
        files = {table: str(session.write(text, f".{table}.csv")) for table, text in tables.items()}
        schema = model.schema(self.name, facilities, self.stated_patients) | {"vocabulary": files}
        return session.write(json.dumps(schema), ".yaml")


class Steward:
    def __init__(self, session: Session, dataset: Dataset, name: str) -> None:
        self.session, self.dataset, self.name = session, dataset, f"{dataset.name}-{name}"
        self.token = session.user(self.name, "steward")
        self.rows = model.Rows()  # as if nobody else changed any

    def patience(self) -> float:
        """For how many seconds a command may run before it is interrupted."""
        return random.uniform(0.01, 0.3) if random.random() < 0.12 else 600

    def attempt(self, *words: Any) -> tuple[int, str, str]:
        patience = self.patience()
        code, out, error = self.session.cluster.command(*words, token=self.token, interrupt_after=patience)
        if code:
            self.session.note(
                "failure", command=words[0], actor=self.name, words=list(map(str, words)), error=error
            )
        return code, out, error

    def insist(self, *words: Any) -> Any:
        resume: list[str] = []
        while self.session.in_time():
            code, out, error = self.attempt(*words, *resume)
            if not code:
                return json.loads(out)
            if offered := re.search(r"--resume (\S*\w)", error):
                resume = ["--resume", offered[1]] if random.random() < 0.7 else []
            time.sleep(0.5)
        raise RuntimeError(f"ration {words} was never confirmed")

    def change(self, change: dict[str, Any], *words: Any) -> None:
        began = time.time()
        report = self.insist(*words)
        self.rows.apply(change)
        self.session.note(
            "change", dataset=self.dataset.name, actor=self.name, began=began, report=report, **change
        )

    def load(
        self, kind: str, table: str, rows: list[Any], first: str = "", last: str = "", **more: Any
    ) -> None:
        sent = rows + more.get("beyond_limit", [])
        lines = [model.COLUMNS[table], *((abs(patient), *rest) for patient, *rest in sent)]  # see Outsider
        text = "".join(",".join(map(spell, line)) + "\n" for line in lines)
        flags = {"replace": ["--allow-fewer"], "append": ["--append", "--repeats", "skip"]}
        words = (
            *("load", self.dataset.name, self.session.write(text, ".csv"), "--table", table),
            *("--source", self.name, "--max-loss", "100%"),
            *(("--from", first, "--to", last) if first else ()),
        )
        if kind == "replace" and self.surely_removes(table, sent, first, last) and random.random() < 0.5:
            code, out, _ = self.attempt(*words)
            self.session.note("unflagged", actor=self.name, is_loaded=not code, said=out)
        change = {"kind": kind, "table": table, "source": self.name, "from": first, "to": last, "rows": rows}
        self.change(change | more, *words, *flags.get(kind, ["--" + kind]))

    def surely_removes(self, table: str, rows: list[Any], first: str, last: str) -> bool:
        """At most about half of the patients are erased, so all of 40 once in ten billion times."""
        if table not in ("visits", "labs"):
            return False
        lacked = {row[:2] for row in self.stored(table)} - {row[:2] for row in rows}
        return len({patient for patient, day in lacked if first <= day <= last}) >= 40

    def stored(self, table: str) -> list[tuple]:
        return list(self.rows.parts[table, self.name].values())


class Feed(Steward):
    """One of several sources of a table. They share patients, and each has some of a patient's days."""

    def __init__(self, session: Session, dataset: Dataset, table: str, number: int, feeds: int) -> None:
        super().__init__(session, dataset, f"{table}{number}")
        self.table, self.newest = table, dataset.newest
        self.numbers: dict[int, Any] = defaultdict(lambda: itertools.count(1) if table == "labs" else _keys)
        self.places = [(p, day) for p, days in dataset.days_of.items() for day in days[number::feeds]]

    def begin(self) -> None:
        self.replace(model.FIRST_DAY, self.newest)

    def values(self) -> list[Any]:
        """The rows of one load are alike, so that the want of it shows."""
        if self.table == "labs":
            return [random.choice(self.favoured), random.randrange(10)]
        return [random.choice(self.favoured), random.choice(model.KINDS), random.randrange(10)]

    def new_rows(self, places: list[tuple[int, str]]) -> list[Any]:
        rows = [(patient, day, next(self.numbers[patient]), *self.values()) for patient, day in places]
        if self.table == "labs" and len(rows) > 4:  # a fifth patient's new code could stop the load
            rows[:4] = [(*row[:3], model.UNLISTED, row[4]) for row in rows[:4]]
        return rows

    def favour(self) -> None:
        values = model.TESTS if self.table == "labs" else list(self.dataset.facilities)
        self.favoured = values + [random.choice(values)] * 6

    def replace(self, first: str, last: str) -> None:
        self.favour()
        places = [place for place in self.places if first <= place[1] <= last]
        twice = [place for place in places for _ in range(random.choice([0, 1, 1, 2]))]
        self.load("replace", self.table, self.new_rows(twice), first, last)

    def step(self) -> None:
        kind = random.choice(["night", "night", "replace", "append", "correct", "delete"])
        if kind == "night" and self.newest < model.LAST_NIGHT:
            self.newest = after(self.newest, 1)
            self.replace(after(self.newest, -random.randrange(3)), self.newest)
            self.dataset.reached[self.table] = max(self.dataset.reached[self.table], self.newest)
            return
        first = max(after(self.newest, -int(random.expovariate(1 / 12))), model.FIRST_FED_DAY)
        last = min(after(first, random.randrange(2, 16)), self.newest)
        stored = [row for row in self.stored(self.table) if first <= row[1] <= last]
        full = Counter(row[:2] for row in stored)
        room = [p for p in self.places if first <= p[1] <= last and full[p] < model.ROWS_PER_DAY]
        some = random.sample(stored, len(stored) // 2)
        self.favour()
        if kind == "append" and room:
            self.load(kind, self.table, self.new_rows(room), first, last)
        elif kind == "correct" and some:
            moves = dict(room)  # one row of a patient may move to another day
            rows = [(p, moves.pop(p, day), key, *self.values()) for p, day, key, *_ in some]
            self.load(kind, self.table, rows, first, last)
        elif kind == "delete" and some:
            self.load(kind, self.table, some, first, last)
        else:
            self.replace(first, last)


class TokenFeed(Feed):
    """A source whose token may remove no row. Its steward accepts the loads that are held."""

    def __init__(self, session: Session, dataset: Dataset, number: int, feeds: int) -> None:
        super().__init__(session, dataset, "visits", number, feeds)
        role = "--role", "source", "--dataset", dataset.name, "--source", self.name
        self.tokens = session.cluster.must("user", "add", self.name + "-token", *role)["token"], self.token

    def insist(self, *words: Any) -> Any:
        unflagged = [word for word in words if word not in ("--max-loss", "100%", "--allow-fewer")]
        ask, name = super().insist, self.dataset.name
        while True:
            self.token = self.tokens[0]
            ask(*unflagged)
            self.token = self.tokens[1]
            held = [load["number"] for load in ask("source", "held", name)["loads"]]
            if held[:-1]:  # earlier tries of the same file
                ask("source", "dismiss", name, *held[:-1])
            if not held or self.accept(held[-1]):
                return {"version": self.catalog_version()}

    def accept(self, number: int) -> bool:
        """False if the load was dismissed, as it must be after an erasure."""
        load = self.dataset.name, number
        while self.session.in_time():
            code, out, _ = self.attempt("source", "accept", *load, "--allow-fewer", "--max-loss", "100%")
            is_final = "concurrent_change" in out or "load_incomplete" in out or "unknown_load" in out
            if not code or (is_final and not self.attempt("source", "dismiss", *load)[0]):
                self.session.note("held", accepted=not code)
                return not code
            time.sleep(0.5)
        raise RuntimeError(f"the held load {number} was never settled")

    def catalog_version(self) -> int:
        while self.session.in_time():
            status, text = self.session.cluster.request("GET", "/v1/catalog", self.token)
            if status == 200:
                return int(json.loads(text)["version"])
            time.sleep(0.5)
        raise RuntimeError("no node gave the catalog's version")


class Outsider(Feed):
    """A source that gives the others' IDs to other people. The model has those as negative numbers."""

    def __init__(self, session: Session, dataset: Dataset) -> None:
        super().__init__(session, dataset, "visits", 3, 4)
        self.places = [(-p, day) for p, days in dataset.days_of.items() for day in days if p % 4 == 0]
        self.insist("source", "declare", dataset.name, self.name, "--ids", "own")

    def step(self) -> None:
        if random.random() < 0.8:
            super().step()
            return
        patients = [patient for patient, _ in random.sample(self.places, 10)]
        file = self.session.write("patient_id\n" + "".join(f"{-p}\n" for p in patients), ".csv")
        words = "erase", self.dataset.name, "--patients", file, "--source", self.name
        self.change({"kind": "erase", "patients": patients}, *words)


class Registry(Steward):
    """A source of patients and of enrolment. Two of them send some of the same patients."""

    def __init__(self, session: Session, dataset: Dataset, number: int) -> None:
        super().__init__(session, dataset, f"registry{number}")
        self.patients = range(1 + number * PATIENTS // 3, (number + 2) * PATIENTS // 3 + 100)

    def people(self, share: float) -> list[Any]:
        women = random.random()
        return [
            (patient, "F" if random.random() < women else "M", after("1930-01-01", random.randrange(33000)))
            for patient in self.patients
            if random.random() < share
        ]

    def enrol(self) -> None:
        """Spans overlap, and some are open, one day long, or wholly before or after the loaded days."""
        spans, share = set(), random.uniform(0.3, 1)
        for patient in self.patients:
            for plan in model.PLANS:
                start = after(model.NEW_YEAR, random.randrange(-500, 200))
                end = random.choice([None, start, after(start, random.randrange(600))])
                if random.random() < share:
                    spans.add((patient, plan, start, end))
        self.load("replace", "enrolment", sorted(spans, key=str), model.NEW_YEAR, model.LAST_NIGHT)

    def begin(self) -> None:
        self.load("replace", "patients", self.people(0.9))
        self.enrol()

    def step(self) -> None:
        kind = random.choice(["replace", "correct", "delete", "enrol"])
        if kind == "enrol":
            self.enrol()
        else:
            self.load(kind, "patients", self.people(0.9 if kind == "replace" else 0.3))


class Keeper(Steward):
    """Erases patients, whom the feeds go on sending, retires days, and adds facilities."""

    retired = model.FIRST_DAY

    def step(self) -> None:
        name, kind = self.dataset.name, random.choice(["erase", "erase", "retire", "update"])
        if kind == "erase" and len(self.rows.erased) < PATIENTS // 2:
            patients = random.sample(range(1, PATIENTS + 1), 60)
            file = self.session.write("patient_id\n" + "".join(f"{p}\n" for p in patients), ".csv")
            self.change(
                {"kind": kind, "patients": patients}, "erase", name, "--patients", file, "--shared-ids"
            )
        elif kind == "retire" and after(self.retired, 1) < model.FIRST_FED_DAY:
            change = {"kind": kind, "to": self.retired}
            self.change(change, "dataset", "retire", name, "--through", self.retired, "--yes")
            self.retired = after(self.retired, 1)
        elif kind == "update":
            facilities = list(self.dataset.facilities)
            facilities.insert(random.randrange(len(facilities)), f"N{len(facilities)}")
            began = time.time()
            self.insist("dataset", "update", self.dataset.schema_file(self.session, facilities))
            self.dataset.facilities = facilities
            self.session.note("update", dataset=name, began=began)


class Misdater(Steward):
    """Uses up new patients' days by mistake, and tries to give them back while a job may read them."""

    def __init__(self, session: Session, dataset: Dataset) -> None:
        super().__init__(session, dataset, "misdater")
        self.analyst = Analyst(session, f"{self.name}-reader", [dataset])
        self.rounds = iter(model.days("2026-04-05", "2026-12-20")[:: model.BURST + 1])

    def step(self) -> None:
        if not (first := next(self.rounds, None)):
            return
        last, true_day = after(first, model.BURST - 1), after(first, model.BURST)
        patients = [PATIENTS * 10 + next(_keys) for _ in range(40)]

        def rows(days: list[str]) -> list[Any]:
            return [(patient, day, next(_keys), "T1", 1) for patient in patients for day in days]

        def count(first: str, last: str, delay: float = 0) -> None:
            time.sleep(delay)
            sql = f"SELECT COUNT(DISTINCT patient_id) FROM {self.dataset.name}.labs"
            self.analyst.ask(self.dataset.name, {"sql": sql, "from": first, "to": last})

        self.load("replace", "labs", rows(model.days(first, last)), first, last)
        reader = threading.Thread(target=count, args=(random.choice([first, last]), last, random.random()))
        if has_reader := random.random() < 0.6:
            reader.start()
        self.load("replace", "labs", [], first, last)
        while self.session.in_time():
            code, out, _ = self.attempt(
                "dataset", "reclaim", self.dataset.name, "--from", first, "--to", last
            )
            if not code or "days_charged" in out or "no_vault" in out:
                self.session.note(
                    "reclaim",
                    dataset=self.dataset.name,
                    first=first,
                    confirmed=not code,
                    has_vault=self.session.cluster.has_vault,
                    asks_for_vault="no_vault" in out,
                )
                break
            time.sleep(0.5)
        self.load("replace", "labs", rows([true_day]), true_day, true_day, needs_reclaimed=first)
        count(true_day, true_day)
        if has_reader:
            reader.join()
        count(first, true_day)


class Backfiller(Steward):
    """Sends a week of new patients, whose rows are one day too many. Either half of it may come first."""

    def step(self) -> None:
        table, values = random.choice([("labs", ["T2", 3]), ("visits", ["F1", "stay", 3])])
        patients = [PATIENTS * 10 + next(_keys) for _ in range(40)]
        week = model.days("2026-01-10", after("2026-01-10", model.MOST_ROWS // model.ROWS_PER_DAY))

        def rows(days: list[str]) -> list[Any]:
            return [(p, day, next(_keys), *values) for p in patients for day in days * model.ROWS_PER_DAY]

        first, second = random.sample([week[:3], week[3:]], 2)
        self.load("replace", table, rows(first), first[0], first[-1])
        self.load("replace", table, rows(second[:-1]), second[0], second[-1], beyond_limit=rows(second[-1:]))


class Merger(Steward):
    """Sends new patients under three IDs each, merges those on two nights, and goes on sending all three."""

    def step(self) -> None:
        people = [[PATIENTS * 10 + next(_keys) for _ in range(3)] for _ in range(6)]
        days = model.days("2026-01-03", "2026-01-08")

        def send(first: int) -> None:
            rows = [
                (patient, days[first + place], next(_keys), "F2", "routine", 5)
                for ids in people
                for place, patient in enumerate(ids)
            ]
            self.load("append", "visits", rows, days[0], days[-1])

        send(0)
        for old, kept in random.choice([[(0, 1), (1, 2)], [(1, 2), (0, 1)], [(0, 2), (1, 0)]]):
            pairs, patients = [(ids[old], ids[kept]) for ids in people], [random.choice(people)[0]]
            lines = "".join(f"{first},{second}\n" for first, second in pairs)
            pairs_file = self.session.write("from,into\n" + lines, ".pairs.csv")
            erased_file = self.session.write(f"patient_id\n{patients[0]}\n", ".csv")
            words = "--pairs", pairs_file, "--erase", erased_file, "--shared-ids"
            change = {"kind": "merge", "pairs": pairs, "patients": patients}
            self.change(change, "patient", "merge", self.dataset.name, *words)
        send(3)


class Gatekeeper:
    """Shuts one analyst out, by a rule or by revoking their token, and lets them in again."""

    def __init__(self, session: Session, dataset: Dataset, others: list[Analyst]) -> None:
        self.session, self.dataset = session, dataset
        self.steward = Steward(session, dataset, "gatekeeper")
        self.steward.token = session.cluster.admin
        self.guest = Analyst(session, "guest", [dataset])
        self.others = [word for analyst in others for word in ("--user", analyst.name)]
        self.numbers = itertools.count()

    def knock(self, job: str, shut_by: str = "") -> None:
        sql = f"SELECT kind, COUNT(*) FROM {self.dataset.name}.visits GROUP BY kind"
        body = {"sql": sql, "from": "2026-01-02", "to": "2026-01-08", "rho": 1}
        status = self.guest.send(job, self.dataset.name, body, time.time())
        if shut_by:
            self.session.note("shut_out", by=shut_by, job=job, status=status)

    def step(self) -> None:
        old, insist = f"in-{next(self.numbers)}", self.steward.insist
        rule = ("dataset", "access", self.dataset.name, "--table", "visits", "--column", "kind")
        self.knock(old)
        by = random.choice(["rule", "revocation"])
        insist(*((*rule, *self.others) if by == "rule" else ("user", "revoke", "guest")))
        for _ in range(12):
            self.knock(random.choice([old, f"out-{next(self.numbers)}"]), by)
            time.sleep(0.2)
        if by == "rule":
            insist(*rule, "--everyone")
        else:
            self.guest.token = insist("user", "token", "guest")["token"]
