"""Stewards. Each makes one stream of changes, one at a time, and notes when each began and was confirmed."""

import json
import random
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import world
from askers import Analyst, Board
from cluster import request
from record import units
from rig import EVERY_NODE
from session import Session

HEADERS = {
    "visits": "patient_id,day,visit,site,cost",
    "labs": "patient_id,day,high",
    "patients": "patient_id,sex",
}


class Keeper:
    def __init__(self, session: Session, board: Board, stream: str) -> None:
        self.session, self.board, self.stream = session, board, stream
        self.folder = session.folder / "files" / f"{board.dataset}-{stream}"
        self.folder.mkdir(parents=True)

    def succeeds(self, *words: Any) -> bool:
        code, _, error = self.session.cluster.command(*words, interrupt_after=120)
        if code:
            self.session.note("repeated", command=" ".join(map(str, words[:2])), error=error)
        return code == 0

    def change(self, attempt: Callable[[], bool], stream: str = "", **what: Any) -> None:
        began, confirmed = time.time(), False
        while self.session.in_time() and not (confirmed := attempt()):
            time.sleep(1)
        name = f"{self.board.dataset}/{stream or self.stream}"
        self.session.note("change", stream=name, began=began, confirmed=confirmed, **what)

    def run(self, *words: Any, **what: Any) -> None:
        self.change(lambda: self.succeeds(*words), **what)

    def write(self, name: str, header: str, lines: Iterable[str]) -> str:
        (self.folder / name).write_text("\n".join([header, *lines, ""]))
        return str(self.folder / name)

    def write_table(self, table: str, rows: list[list[Any]]) -> str:
        def line(patient: int, on: int, values: list[Any]) -> str:
            where = {"visits": [world.date(on), f"V{patient}D{on}"], "labs": [world.date(on)]}
            return ",".join(map(str, [patient, *where.get(table, []), *values]))

        lines = (line(p, row[2], row[3:]) for row in rows if row[0] == table for p in world.patients(row[1]))
        return self.write(table + ".csv", HEADERS[table], lines)


class Feed(Keeper):
    """North loads folders of visits and labs, and brings new nights. South changes visits in every way."""

    def __init__(self, session: Session, board: Board, source: str) -> None:
        super().__init__(session, board, source)
        self.stored: dict[Any, Any] = {}
        self.load("replace", world.FIRST, board.newest)

    def step(self) -> None:
        newest = self.board.newest
        if self.stream == "north" and random.random() < 0.4 and newest < world.LAST - 1:
            self.load("replace", newest + 1, newest + 2)
            self.board.newest += 2
            return
        last = random.choice([newest, random.randint(world.FIRST, newest)])
        kind = (
            "replace" if self.stream == "north" else random.choice(["replace", "append", "correct", "delete"])
        )
        self.load(kind, max(world.FIRST, last - random.choice([2, 10, 40])), last)

    def load(self, kind: str, first: int, last: int) -> None:
        places = [place for place in world.SENDER if first <= place[1] <= last]
        mine = [("visits", *place) for place in places if world.SENDER[place] == self.stream]
        if kind in ("append", "delete"):
            mine = [key for key in mine if (key in self.stored) == (kind == "delete")]
        mine = [key for key in mine if random.random() < (0.3 if kind == "delete" else 0.7)]
        rows = [[*key, *self.stored.get(key, ())] for key in mine if kind == "delete"]
        rows = rows or [[*key, random.choice(world.SITES), random.randrange(4)] for key in mine]
        if not rows:
            rows = [["visits", *place, "A", 0] for place in places if world.SENDER[place] == self.stream]
            if kind != "replace":
                return
        file = [self.write_table("visits", rows), "--table", "visits"]
        if self.stream == "north":
            rows += [["labs", *place, random.random() < 0.3] for place in places if random.random() < 0.5]
            self.write_table("labs", rows)
            file = [str(self.folder)]
        what = {"kind": kind, "from": first, "to": last, "rows": rows}
        flag = "--allow-fewer" if kind == "replace" else f"--{kind}"
        days = ["--from", world.date(first), "--to", world.date(last)]
        self.run("load", self.board.dataset, *file, "--source", self.stream, *days, flag, **what)
        self.stored = world.apply(self.stored, what)


class Registry(Keeper):
    def step(self) -> None:
        rows = [["patients", family, 0, random.choice("FM")] for family in range(world.FAMILIES)]
        file = [self.write_table("patients", rows), "--table", "patients"]
        self.run(
            "load", self.board.dataset, *file, "--source", "north", "--allow-fewer", kind="correct", rows=rows
        )


class Upkeep(Keeper):
    """Erases and merges families that the feeds go on sending, some of them not for the first time."""

    def __init__(self, session: Session, board: Board) -> None:
        super().__init__(session, board, "upkeep")
        self.state: dict[Any, Any] = {}

    def _anybody(self) -> int:
        known = [family for _, family in self.state]
        return random.choice(known) if known and random.random() < 0.3 else random.randrange(world.FAMILIES)

    def _days(self, kept: int) -> list[int]:
        families = [family for family in range(world.FAMILIES) if world.kept_id(self.state, family) == kept]
        return [on for family in families for on in world.DAYS[family]]

    def step(self) -> None:
        old, kept = (world.kept_id(self.state, self._anybody()) for _ in range(2))
        days = self._days(old) + self._days(kept)
        pairs = [[old, kept]] if len(set(days)) == len(days) <= 9 and random.random() < 0.7 else []
        erased = [self._anybody()] if not pairs or random.random() < 0.3 else []
        listed = self.write("erased.csv", "patient_id", (str(p) for f in erased for p in world.patients(f)))
        words = ["erase", self.board.dataset, "--patients", listed]
        if pairs:
            lines = (f"{a},{b}" for a, b in zip(world.patients(old), world.patients(kept), strict=True))
            words = [
                "patient",
                "merge",
                self.board.dataset,
                "--pairs",
                self.write("pairs.csv", "from,into", lines),
            ]
            words += ["--erase", listed] if erased else []
        what = {"kind": "upkeep", "pairs": pairs, "erased": erased}
        self.run(*words, **what)
        self.state = world.apply(self.state, what)


class Views(Keeper):
    """Replaces analysts' views while they ask. A statement that got no reply is sent again under its ID."""

    def __init__(self, session: Session, board: Board, stream: str) -> None:
        super().__init__(session, board, stream)
        self.edition = 0

    def save(self, analyst: Analyst, project: str = "") -> None:
        self.edition += 1
        body = {"sql": world.view("ours" if project else "mine", self.board.dataset, self.edition)}
        body |= {"project": project} if project else {}

        def attempt() -> bool:
            path = f"/v1/jobs/{self.stream}-{self.edition}"
            status, text = self.session.cluster.request("PUT", path, analyst.token, body)
            if status not in (0, 200):
                self.session.note("repeated", command="view", error=text)
            return status == 200

        self.change(attempt, f"view/{project or analyst.name}", kind="view", edition=self.edition)


class Projects(Views):
    """Opens a project, changes its members and its view, ends it, and opens the next."""

    def __init__(self, session: Session, board: Board, team: list[Analyst]) -> None:
        super().__init__(session, board, "projects")
        self.head, self.others = team[0], {analyst.name for analyst in team[1:]}
        self.members: set[str] = set()
        self.name, self.created = "", 0
        self.step()

    def step(self) -> None:
        turn = random.random()
        if not self.name:
            self._create()
        elif turn < 0.05:
            self._order("end", self.name, members=set())
            self.name = ""
        elif turn < 0.5:
            one = random.choice(sorted(self.others))
            flag = "--remove" if one in self.members else "--add"
            self._order("members", self.name, flag, one, members=self.members ^ {one})
        else:
            self.save(self.head, self.name)

    def _order(self, *words: str, members: set[str]) -> None:
        self.members = members
        self.run("project", *words, stream=f"project/{self.name}", kind="members", members=sorted(members))

    def _create(self) -> None:
        self.created += 1
        name, cluster, refused = f"{self.board.dataset}-study{self.created}", self.session.cluster, False
        members = sorted({self.head.name, *self.others})
        terms = [
            "--dataset",
            self.board.dataset,
            "--from",
            world.date(world.FIRST),
            "--to",
            world.date(world.PROJECTS_LAST),
        ]
        terms += ["--part", str(0.15 / self.created**0.5)[:5], "--members", ",".join(members)]
        terms += ["--wide-rho", "0"] if self.created % 3 == 0 else []

        def attempt() -> bool:
            nonlocal refused
            code, out, error = cluster.command("project", "create", name, *terms, "--approval=1", "--ends=1d")
            if code:
                self.session.note("repeated", command="project create", error=error)
                refused = "reserve_too_large" in out + error
            return refused or (code == 0 and json.loads(out)["state"] == "open")

        self.change(attempt, f"project/{name}", kind="members", members=members)
        if not refused:
            self.name, self.members = name, set(members)
            self.save(self.head, name)
            self.board.projects.append(name)


class Gate(Keeper):
    """Replaces an analyst's token, and at once has the old one sent to every node."""

    def __init__(self, session: Session, board: Board, analyst: Analyst) -> None:
        super().__init__(session, board, "gate")
        self.analyst = analyst

    def step(self) -> None:
        analyst, old, issued = self.analyst, (self.analyst.tokens, self.analyst.token), ""

        def attempt() -> bool:
            nonlocal issued
            code, out, _ = self.session.cluster.command("user", "token", analyst.name, "--replace")
            issued = "" if code else json.loads(out)["token"]
            return code == 0

        self.change(attempt, f"token/{analyst.name}", kind="token", ended=old[0])
        analyst.token = issued
        analyst.tokens += 1
        jobs = [analyst.name_job(analyst.draw()) for _ in EVERY_NODE]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda node: analyst.call("PUT", jobs[node], node, old_token=old), EVERY_NODE))


def watch_balances(session: Session, dataset: str, first: int, last: int, **more: Any) -> bool:
    node, sent = random.choice(EVERY_NODE), time.time()
    path = f"/v1/datasets/{dataset}/budget?from={world.date(first)}&to={world.date(last)}"
    status, text = request(session.cluster.http_port(node), "GET", path, session.cluster.admin)
    if status == 200:
        names = ("cap", "unlocked", "held", "spent", "wide", "reserved")
        blocks = [
            {"day": world.day(block["day"])} | {name: units(block.get(name, 0)) for name in names}
            for block in json.loads(text, parse_float=str)["blocks"] or []
        ]
        session.note("balance", dataset=dataset, node=node, sent=sent, blocks=blocks, **more)
    return status == 200


def watch_holds(session: Session) -> None:
    sent = time.time()
    status, text = session.cluster.request("GET", "/v1/holds", session.cluster.admin)
    if status == 200 and (holds := json.loads(text)["holds"]):
        session.note("holds", sent=sent, holds=holds)
